"""`init` with a host list that has other ports for the origins.

Promise: OP-4 (`init` does not move origins), OP-11 (a rolling restart is safe) and P3b.
Trigger: `base_port` of the origins changes in the host list, the change is applied, and only the shield is
restarted. `--control` applies no change.
Expected: `init` refuses the change, or the restarted shield reaches the running origins.
"""

import signal
import time

from operator_support import IS_CONTROL, ORIGINS, Deployment, Publisher, log_event, run_case, wait_until


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    publisher.stop()
    for name in ORIGINS:
        deployment.nodes[name].base_port += 0 if IS_CONTROL else 50
    result = deployment.run_init(is_checked=False)
    log_event(f"init exits with {result.returncode}; standard error: {result.stderr!r}")
    if result.returncode != 0:
        return []
    deployment.distribute_files()
    time.sleep(2.5)
    shield = deployment.nodes["shield-1"]
    deployment.stop_node(shield, signal.SIGTERM)
    deployment.start_node(shield)
    if wait_until(lambda: deployment.is_ready(shield), 10):
        return []
    return [
        f"10 s after its restart the shield reaches no origin; the edge's readiness is {deployment.is_ready(deployment.nodes['edge-1'])}"
    ]


run_case(find_violations)
