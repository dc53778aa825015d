"""RL-9: a shield with a failed disk warns and serves without it.

Trigger: a shield restarts while its `data_dir` is a symbolic link to a volume that is gone.
Expected: it becomes ready. --control makes only `data_dir/parts` such a link, which the shield tolerates.
"""

from audit_support import Cluster, run_audit
from origin_support import IS_CONTROL


async def run_scenario(cluster: Cluster) -> None:
    cluster.kill_node("shield-1")
    cluster.wipe_disk("shield-1")
    path = cluster.get_data_directory("shield-1")
    if IS_CONTROL:
        path.mkdir()
        path /= "parts"
    path.symlink_to(cluster.directory / "absent-volume" / "shield-1")
    cluster.start_node("shield-1")
    if not await cluster.wait_until_ready(["shield-1"], 8):
        cluster.add_violation("not ready", (cluster.directory / "shield-1.log").read_text().splitlines()[-1])


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
