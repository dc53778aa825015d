"""A regular file beside the streams' directories keeps a gateway from starting.

Trigger: the operator leaves a `README` in `streams/` and `text/`. `--control` leaves none.
Expected: the gateway starts.
"""

import time

from support.deployment import Deployment
from support.environment import IS_CONTROL
from support.runner import run_case


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    deployment.stop_node("gateway-1")
    for name in [] if IS_CONTROL else ["streams", "text"]:
        directory = deployment.get_data_directory("gateway-1") / name
        directory.mkdir(exist_ok=True)
        (directory / "README").write_text("Do not delete.\n")
    deployment.start_node("gateway-1")
    time.sleep(5)
    return ["the gateway is not ready"] * (not deployment.is_ready("gateway-1"))


if __name__ == "__main__":
    run_case(run_scenario, Deployment(gateway_count=1))
