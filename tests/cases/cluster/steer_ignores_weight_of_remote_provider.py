"""`steer --weights a=0,b=100` in a region that has edges of provider a only.

Promise: ED-6 and OP-9. docs/playback-api.md orders "providers with a weight above 0" before the hash.
Trigger: provider b has its only edge in another region. `--control` puts both edges in one region.
Expected: no steered viewer starts on provider a, whose weight is 0, while the edge of b accepts viewers.
"""

import time

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, Publisher, log_event, run_case
from steering_support import VIEWER_COUNT, load_multivariant, parse_first_pathway


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        deployment.nodes["edge-2"].options += " region=asia"
        deployment.nodes["shield-2"].options += " region=asia"
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(4)
    deployment.run_command("steer", "--weights", "a=0,b=100", *CONFIG_ARGUMENTS)
    time.sleep(2)
    count = sum(parse_first_pathway(load_multivariant(deployment, "edge-1")) == "a" for _ in range(VIEWER_COUNT))
    publisher.stop()
    log_event(f"{count} of {VIEWER_COUNT} new viewers start on provider a")
    return [f"{count} of {VIEWER_COUNT} viewers start on provider a, whose weight is 0"] * (count > 0)


run_case(find_violations, shield_count=2, edge_count=2)
