"""The documented rolling restart never continues if the entries of two nodes have changed.

Trigger: two edges get another `region`, which applies at their next start. edge-1 is restarted.
Expected: `until livetier status --check` ends once edge-1 is ready, so that edge-2 can be restarted.
--control changes only the entry of edge-1.
"""

from support.deployment import CONFIG_ARGUMENTS, Deployment
from support.environment import IS_CONTROL, wait_until_blocking
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    for name in ["edge-1"] if IS_CONTROL else ["edge-1", "edge-2"]:
        deployment.nodes[name].options += " region=europe"
    deployment.apply_changes()
    deployment.restart_node("edge-1")

    def run_status():
        return deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)

    if wait_until_blocking(lambda: run_status().returncode == 0, 10):
        return []
    deployment.require_ready(1)
    return [f"every node is ready, but status --check still exits with 1 after 10 s:\n{run_status().stdout}"]


run_case(find_violations, Deployment(edge_count=2))
