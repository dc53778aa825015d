"""A running `livetier publish --config` keeps the addresses of replaced origins.

Promise: P4a.
Trigger: two origins are replaced in turn, and then the third stops. `--control` replaces none.
Expected: the stream advances.
"""

import signal
import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import BINARY, IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import get_stream, stop_nodes
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    command = [BINARY, "publish", "--stream", "final", "--size-scale", "0.01", *CONFIG_ARGUMENTS]
    deployment.start_process("publish", command)
    require_condition(
        wait_until_blocking(lambda: get_stream(deployment, "final").get("started"), 15), "no stream after 15 s"
    )
    for name in [] if IS_CONTROL else ORIGINS[:2]:
        deployment.stop_node(name, signal.SIGTERM)
        deployment.replace_origin(name)
    deployment.require_ready()
    stop_nodes(deployment, ["origin-3"])
    time.sleep(2)
    position = deployment.get_live_position("final")
    require_condition(position, "the origins have no quorum")
    has_advanced = wait_until_blocking(lambda: deployment.get_live_position("final") > position, 10)
    return [f"the stream stays at {position} for 10 s, although two origins are ready"] * (not has_advanced)


run_case(find_violations, Deployment())
