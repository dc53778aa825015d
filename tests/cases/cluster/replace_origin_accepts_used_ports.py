"""`replace-origin` with the address and ports of another origin.

Promise: OP-13 and CF-1. docs/deployment.md: "Two nodes of one role on a host need different" ports, which `init` enforces.
Trigger: origin-2 is moved to the host and `base_port` of origin-1. `--control` gives the same host list to `init`.
Expected: exit status 2.
"""

from operator_support import CONFIG_ARGUMENTS, IS_CONTROL, Deployment, Node, run_case


def find_violations(deployment: Deployment) -> list[str]:
    peer = deployment.nodes["origin-1"]
    if IS_CONTROL:
        deployment.nodes["origin-2"] = Node("origin-2", peer.host, peer.base_port)
        result = deployment.run_init(is_checked=False)
    else:
        deployment.start_cluster()
        result = deployment.run_command(
            "replace-origin", "origin-2", peer.host, f"base_port={peer.base_port}", *CONFIG_ARGUMENTS, is_checked=False
        )
    return [f"two origins got the same listeners, with exit status {result.returncode}"] * (result.returncode != 2)


run_case(find_violations)
