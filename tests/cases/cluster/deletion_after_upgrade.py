"""A stream that is deleted just after the upgrade comes back, with media from before its deletion.

Promise: CHANGELOG.md: "A deleted stream stays deleted until its encoder restarts. The next stream of that name gets
none of its spooled media"; docs/gateway.md: after DELETE "the stream's spooled media is discarded".
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: the documented upgrade, with 16 s of spool. DELETE follows step 4, while the encoder runs. With `--stopped` the
encoder has stopped before step 3, and the gateway is paused from before step 4 until after DELETE. `--late` deletes
after the backlog is published. `--control` takes the same steps, but starts with the new release.
Expected: the stream does not exist 10 s later.
"""

from operator_procedure_support import *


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
    deployment.restart_node(deployment.nodes["gateway-1"])
    time.sleep(3)
    gateway = deployment.get_process(deployment.nodes["gateway-1"])
    if is_stopped:
        gateway.send_signal(signal.SIGSTOP)
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1"])
    restart_nodes(deployment, ["edge-1"])
    require_condition(wait_until(lambda: all(deployment.is_ready(deployment.nodes[n]) for n in ORIGINS), 30), "unready")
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
    tags = [tag for _, _, body in read_track(deployment, "final", "video") for tag in TAG_PATTERN.findall(body)]
    return [f"the deleted stream exists again, with the encoder's segments {sorted({int(tag[2]) for tag in tags})}"]


run_case(find_violations, has_gateway=True)
