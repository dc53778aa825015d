"""`steer` and `drain` towards a provider that was added after the viewers had joined.

Promise: OP-9, OP-5 and ED-6. docs/operations.md: steering "moves the players that loaded the playlist with
`?steering=true`".
Trigger: viewers join, the first edge of provider b is added as documented, and the operator runs
`steer --weights a=0,b=100` and drains the only edge of a. `--control` lets the viewers join after the addition.
Expected: the steering manifests name edge-2 first, through a pathway clone if need be.
"""

import time

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, Publisher, log_event, run_case
from steering_support import load_multivariant, parse_server_uri, poll_steering

VIEWER_COUNT = 10
POLL_COUNT = 5


def join_viewers(deployment: Deployment) -> list[str]:
    return [parse_server_uri(load_multivariant(deployment, "edge-1")) for _ in range(VIEWER_COUNT)]


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(2)
    uris = join_viewers(deployment)
    deployment.nodes["edge-2"] = deployment.allocate_node("edge-2", "provider=b")
    deployment.apply_changes()
    deployment.start_node(deployment.nodes["edge-2"])
    deployment.require_ready()
    if IS_CONTROL:
        uris = join_viewers(deployment)
    deployment.run_command("steer", "--weights", "a=0,b=100", *CONFIG_ARGUMENTS)
    deployment.run_command("drain", "edge-1", *CONFIG_ARGUMENTS)
    for _ in range(POLL_COUNT):
        time.sleep(1)
        manifests = [poll_steering(deployment, "edge-1", uri) for uri in uris]
        uris = [manifest["RELOAD-URI"] for manifest in manifests]
    publisher.stop()
    log_event(f"last manifest: {manifests[0]}")
    count = sum(manifest["PATHWAY-PRIORITY"][0] == "a" for manifest in manifests)
    return [f"after {POLL_COUNT} polls, {count} of {VIEWER_COUNT} viewers stay on the drained edge with weight 0"] * (
        count > 0
    )


run_case(find_violations)
