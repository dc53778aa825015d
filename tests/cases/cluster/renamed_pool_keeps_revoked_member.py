"""A revoked edge credential keeps its open connections if the edge's name fits a pool of the new configuration.

Trigger: the operator revokes the credential of the pool `b-eu` by renaming the pool to `b`, as docs/autoscaling.md
describes. With `kind=edge`, the operator removes the listed edge `b-eu-17` and adds the pool `b-eu` in one change.
Expected: the shield closes the connections of `b-eu-17`, which then gets no newly published part.
The control uses the pool name `c`.
"""

import shutil
import time

from support.client import send_request
from support.deployment import Deployment
from support.environment import BINARY, HOST, IS_CONTROL, get_option, log_event, require_condition, wait_until_blocking
from support.procedures import ThreadedPublisher
from support.runner import run_case

MEMBER_NAME = "b-eu-17"
IS_LISTED_EDGE = get_option("kind", "pool") == "edge"


def apply_host_list(deployment: Deployment, extra_line: str) -> None:
    lines = [node.format_line() for node in deployment.nodes.values()]
    (deployment.directory / "hosts.txt").write_text("".join(lines) + extra_line + "\n")
    deployment.run_command("init", "hosts.txt", "--output-dir", "cluster")
    deployment.distribute_files()
    time.sleep(2.5)


def run_scenario(deployment: Deployment):
    deployment.start_cluster()
    base_port = deployment.allocate_node("edge-9").base_port
    options = f"provider=b bind={HOST} base_port={base_port}"
    if IS_LISTED_EDGE:
        apply_host_list(deployment, f"{MEMBER_NAME} edge {HOST} {options}")
    else:
        apply_host_list(deployment, f"b-eu-* edge *.localhost {options}")
    member_directory = deployment.directory / "member"
    source = f"cluster/hosts/{HOST}" if IS_LISTED_EDGE else "cluster/pools/b-eu"
    shutil.copytree(deployment.directory / source, member_directory)
    command = [BINARY, "node", "--config", member_directory / "livetier.toml", "--name", MEMBER_NAME]
    deployment.start_process(MEMBER_NAME, command)
    publisher = ThreadedPublisher(deployment)

    def can_fetch_newest_part() -> bool:
        path, body = list(publisher.parts.items())[-1]
        return send_request(f"http://{HOST}:{base_port + 1}{path}", timeout_s=3).body == body

    time.sleep(1)
    require_condition(wait_until_blocking(can_fetch_newest_part, 15), f"{MEMBER_NAME} serves no part")
    pool_name = "c" if IS_CONTROL else "b-eu" if IS_LISTED_EDGE else "b"
    apply_host_list(deployment, f"{pool_name}-* edge *.localhost {options}")
    log_event(f"the credential of {MEMBER_NAME} is revoked; the only pool is {pool_name}")
    time.sleep(15)
    has_access = can_fetch_newest_part()
    publisher.stop()
    return [f"{MEMBER_NAME} gets new parts 17 s after the revocation of its credential"] * has_access


if __name__ == "__main__":
    run_case(run_scenario, Deployment())
