"""A gateway with a data directory of 0.1.0 publishes a new encoder's media with an earlier run's section.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: an encoder runs and stops under 0.1.0. Another one, with another resolution, starts during step 4 of the
upgrade, while the gateway is down. `--control` runs the first encoder under the new release.
Expected: the second encoder gets 412, or its media has its own section.
"""

import time

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL
from support.procedures import TaggedEncoder, check_encoders, restart_nodes, start_nodes, stop_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    first = TaggedEncoder(deployment)
    time.sleep(9)
    first.stop()
    deployment.binaries = {}
    deployment.apply_changes()
    for names in (ORIGINS, ["shield-1"], ["edge-1"]):
        restart_nodes(deployment, names)
    deployment.require_ready()
    stop_nodes(deployment, ["gateway-1"])
    second = TaggedEncoder(deployment, run="b", width=640, is_gateway_down=True)
    start_nodes(deployment, ["gateway-1"])
    time.sleep(9)
    second.stop()
    time.sleep(2)
    return check_encoders(deployment, [first, second])


run_case(find_violations, Deployment(gateway_count=1))
