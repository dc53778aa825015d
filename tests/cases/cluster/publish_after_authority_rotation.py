"""After the documented rotation of the authority, a running `livetier publish` cannot connect to any origin again.

Trigger: the three steps of docs/security.md, and then its rolling restart. `--control` renews the certificates instead.
Expected: the stream advances after each origin's restart.
"""

import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import BINARY, IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import get_stream, log_command, rotate_authority
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    deployment.start_process("publish", [BINARY, "publish", *CONFIG_ARGUMENTS, "--stream", "final", "--demo"])
    require_condition(
        wait_until_blocking(lambda: get_stream(deployment, "final").get("started"), 15), "no stream after 15 s"
    )
    if IS_CONTROL:
        deployment.apply_changes("--renew")
    else:
        rotate_authority(deployment)
    for name in ORIGINS:
        log_command(deployment, "status", "--check")
        deployment.restart_node(name)
        time.sleep(1)
        position = deployment.get_live_position("final")
        if not wait_until_blocking(lambda position=position: deployment.get_live_position("final") > position, 20):
            log_command(deployment, "status", "--check")
            return [f"the stream stays at {position} for 20 s after the restart of {name}, with all origins ready"]
    return []


run_case(find_violations, Deployment())
