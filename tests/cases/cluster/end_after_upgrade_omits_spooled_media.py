"""Just after an upgrade, `end` without `force` succeeds while a gateway still has spooled media, which is then never published.

Promise: the upgrade keeps the spools, and `end` first publishes everything that had reached a gateway, or gets 503.
LIVETIER_PREVIOUS names a binary of 0.2.0 or 0.1.0.
Trigger: the encoder finishes during step 2 of the upgrade. `end` reaches the new origins before the gateway does.
Expected: `end` gets an error, or each segment that got 200 is published.
--control: `end` is sent 5 s after the gateway's start.
"""

import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import TaggedEncoder, check_encoders, log_command, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    use_previous_release(deployment)
    deployment.start_cluster()
    encoder = TaggedEncoder(deployment)
    time.sleep(6)
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    stop_nodes(deployment, ORIGINS)
    time.sleep(8)
    encoder.stop()
    stop_nodes(deployment, ["gateway-1"])
    start_nodes(deployment, [*ORIGINS, "gateway-1"] if IS_CONTROL else ORIGINS)
    restart_nodes(deployment, ["shield-1", "edge-1"])
    require_condition(wait_until_blocking(lambda: deployment.is_ready("origin-1"), 30), "origin-1 is unready")
    time.sleep(5)
    log_command(deployment, "stream", "end", "final")
    if not IS_CONTROL:
        start_nodes(deployment, ["gateway-1"])
    time.sleep(10)
    return check_encoders(deployment, [encoder])


if __name__ == "__main__":
    run_case(find_violations, Deployment(gateway_count=1))
