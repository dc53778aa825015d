"""An upgraded gateway continues a period of 0.1.0, in which the origins still pad a track that it has in its spool.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: audio stops before the upgrade, and returns while the origins are down. After step 4, the origins pause for
0.3 s at a time while the new gateway publishes the backlog. `--control` starts with the new release.
Expected: each segment that got 200 is published.
"""

import signal
import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, check_encoders, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case


class InterruptedEncoder(TaggedEncoder):
    """The stream `sN` has no audio from segment 2 until segment N."""

    def send_segment(self, track, segment, start_time):
        if track != "audio" or not 2 <= segment < int(self.stream[1:]):
            super().send_segment(track, segment, start_time)


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    encoders = [InterruptedEncoder(deployment, f"s{segment}") for segment in range(12, 22)]
    time.sleep(14)
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    stop_nodes(deployment, ORIGINS)
    time.sleep(32)
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1", "edge-1"])
    stop_nodes(deployment, ["gateway-1"])
    log_event(f"the previous gateway reached {[deployment.get_live_position(encoder.stream) for encoder in encoders]}")
    start_nodes(deployment, ["gateway-1"])
    for _ in range(110):
        for signal_number, duration_s in ((signal.SIGSTOP, 0.3), (signal.SIGCONT, 0.02)):
            for name in ORIGINS:
                deployment.processes[name].send_signal(signal_number)
            time.sleep(duration_s)
    for encoder in encoders:
        encoder.is_stopping = True
    time.sleep(4)
    gateway = "gateway-1"
    is_empty = wait_until_blocking(lambda: deployment.get_metrics(gateway).get("gateway_spool_bytes") == 0, 60)
    require_condition(is_empty, "the spool is not empty after 60 s")
    return [violation for encoder in encoders for violation in check_encoders(deployment, [encoder])]


run_case(find_violations, Deployment(gateway_count=1))
