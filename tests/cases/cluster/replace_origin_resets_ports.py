"""`livetier replace-origin NAME HOST` keeps the origin's region, but silently resets its ports to the defaults.

Promise: the command moves an origin to a new machine (docs/recovery.md).
Trigger: the origin has a `base_port`, and the command is typed as documented. `--control` repeats `base_port` in it.
Expected: the ports stay, or the command refuses, or its output mentions ports. No node is started.
"""

import tomllib

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL
from support.runner import run_case


def read_port(deployment) -> int:
    nodes = tomllib.loads(deployment.config_path.read_text())["nodes"]
    return int(next(node for node in nodes if node["name"] == "origin-3")["replication"]["bind"].rsplit(":", 1)[1])


def find_bug(deployment) -> str | None:
    deployment.run_init()
    previous_port = read_port(deployment)
    keys = [f"base_port={deployment.nodes['origin-3'].base_port}"] if IS_CONTROL else []
    result = deployment.run_command(
        "replace-origin", "origin-3", "127.0.0.9", *keys, "--force", *CONFIG_ARGUMENTS, is_checked=False
    )
    output = (result.stdout + result.stderr).replace(str(deployment.directory), "")
    print(f"{output}\nreplication port: {previous_port}, then {read_port(deployment)}")
    if result.returncode == 0 and read_port(deployment) != previous_port and "port" not in output:
        return "the ports have changed, and the output does not say so"


if __name__ == "__main__":
    run_case(find_bug, Deployment())
