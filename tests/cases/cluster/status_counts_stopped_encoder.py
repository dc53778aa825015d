"""`livetier status` counts an encoder that has stopped, and reports no problem, so the loss of redundancy is invisible.

Promise: the output of `livetier status` describes the cluster (docs/operations.md).
Trigger: of two encoders on two gateways, the standby gets SIGTERM. `--control` leaves it running.
Expected: 40 s later, the output of `livetier status` for gateway-2 differs from that with a running encoder, by its
count, a state or a problem.
"""

import time

from support.environment import IS_CONTROL
from support.redundant_stream import RedundantDeployment
from support.runner import run_case


def describe_gateway(deployment) -> list[str]:
    lines = deployment.run_status().stdout.splitlines()
    return [" ".join(line.split()) for line in lines if "gateway-2" in line]


def find_bug(deployment) -> str | None:
    deployment.start_cluster()
    deployment.start_encoder("gateway-1", "main")
    deployment.require_playable()
    standby = deployment.start_encoder("gateway-2", "standby")
    time.sleep(6)
    running_lines = describe_gateway(deployment)
    if not IS_CONTROL:
        standby.terminate()
    time.sleep(40)
    later_lines = describe_gateway(deployment)
    print(f"with the encoder: {running_lines}\n40 s later: {later_lines}")
    if standby.poll() is not None and later_lines == running_lines:
        return "the status of gateway-2 is the same without its encoder"


if __name__ == "__main__":
    run_case(find_bug, RedundantDeployment())
