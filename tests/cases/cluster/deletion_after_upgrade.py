"""A stream that is deleted just after the upgrade comes back, with media from before its deletion.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: the documented upgrade, with 16 s of spool. DELETE follows step 4, while the encoder runs. With `--stopped` the
encoder has stopped before step 3, and the gateway is paused from before step 4 until after DELETE. `--late` deletes
after the backlog is published. `--control` takes the same steps, but starts with the new release.
Expected: the stream does not exist 10 s later.
"""

import signal
import sys
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, get_stream, read_segments, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN


def find_violations(deployment: Deployment) -> list[str]:
    is_stopped = "--stopped" in sys.argv
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(7)
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    stop_nodes(deployment, ORIGINS)
    time.sleep(16)
    if is_stopped:
        encoder.stop()
    deployment.restart_node("gateway-1")
    time.sleep(3)
    gateway = deployment.processes["gateway-1"]
    if is_stopped:
        gateway.send_signal(signal.SIGSTOP)
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1"])
    restart_nodes(deployment, ["edge-1"])
    require_condition(wait_until_blocking(lambda: all(deployment.is_ready(n) for n in ORIGINS), 30), "unready")
    time.sleep(15 if "--late" in sys.argv else 1)
    token = deployment.read_token("admin")
    response = deployment.send_cleartext("origin-1", "/v1/streams/final", method="DELETE", token=token)
    require_condition(response.status == 200, f"DELETE got {response}")
    log_event(f"deleted; the encoder has got {encoder.format_statuses()}")
    gateway.send_signal(signal.SIGCONT)
    time.sleep(10)
    log_event(f"the encoder has got {encoder.format_statuses()}")
    if "epoch" not in get_stream(deployment, "final"):
        return []
    tags = [tag for _, _, body in read_segments(deployment, "final", "video") for tag in TAG_PATTERN.findall(body)]
    return [f"the deleted stream exists again, with the encoder's segments {sorted({int(tag[2]) for tag in tags})}"]


run_case(find_violations, Deployment(gateway_count=1))
