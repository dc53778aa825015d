"""After the documented upgrade, a running encoder that had paused earlier gets 412 until it is restarted.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: under 0.1.0, the encoder sends its sections, waits 40 s for its source, and then sends media from time 0. The
upgrade follows 8 s later. `--control` takes the same steps, but starts with the new release. `--no-wait` omits the wait.
Expected: the encoder gets 200 after the upgrade, and the stream continues.
"""

import sys
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, check_encoders, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case


class DelayedEncoder(TaggedEncoder):
    def send_segments(self):
        time.sleep(0 if "--no-wait" in sys.argv else 40)
        super().send_segments()


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoder = DelayedEncoder(deployment)
    require_condition(
        wait_until_blocking(lambda: encoder.statuses.get(("video", 3)) == 200, 70), "the encoder got no 200"
    )
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    stop_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["gateway-1"])
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1"])
    restart_nodes(deployment, ["edge-1"])
    deployment.require_ready()
    time.sleep(45)
    encoder.stop()
    refusal_count = sum(status == 412 for status in encoder.statuses.values())
    return [f"{refusal_count} requests got 412"] * bool(refusal_count) + check_encoders(deployment, [encoder])


run_case(find_violations, Deployment(gateway_count=1))
