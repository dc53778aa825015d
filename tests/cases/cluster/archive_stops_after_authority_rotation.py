"""After the documented rotation of the authority, a following `livetier archive` cannot connect to any origin again.

Promise: the command copies a stream until it ends, and waits only while no origin answers.
Trigger: the three steps of docs/security.md, and then its rolling restart.
Expected: the archive gains segments after the restarts.
--control: the certificates are renewed instead.
"""

import time

from support.deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from support.environment import BINARY, IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import get_stream, rotate_authority
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    def count_segments() -> int:
        return len(list((deployment.directory / "archive").rglob("*.m4s")))

    deployment.start_cluster()
    deployment.start_process("publish", [BINARY, "publish", *CONFIG_ARGUMENTS, "--stream", "final", "--demo"])
    require_condition(
        wait_until_blocking(lambda: get_stream(deployment, "final").get("started"), 15), "no stream after 15 s"
    )
    output = str(deployment.directory / "archive")
    deployment.start_process("archive", [BINARY, "archive", "final", "--output", output, *CONFIG_ARGUMENTS])
    require_condition(wait_until_blocking(count_segments, 15), "the archive has no segment after 15 s")
    if IS_CONTROL:
        deployment.apply_changes("--renew")
    else:
        rotate_authority(deployment)
    for name in ORIGINS:
        deployment.restart_node(name)
    time.sleep(5)
    position, segment_count = deployment.get_live_position("final"), count_segments()
    if wait_until_blocking(lambda: count_segments() > segment_count, 25):
        return []
    require_condition(deployment.get_live_position("final") > position, "the stream has stopped")
    return [f"the archive stays at {segment_count} files for 25 s, while the stream continues"]


if __name__ == "__main__":
    run_case(find_violations, Deployment())
