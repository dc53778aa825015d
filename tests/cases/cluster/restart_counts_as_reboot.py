"""With one origin down, the restart of another's process stops ingest until the first returns.

Usage: restart_counts_as_reboot.py [symlink] [--control]
Promise: with one origin down, ingest resumes after another's process restarts.
Trigger: origin-1 is down. origin-2 is restarted by hand from a neighbouring directory, so `--config` names the same file as
`../livetier.toml`, or with `symlink` through a symbolic link to the directory. `--control` uses the original path.
Expected: a part is acknowledged within 10 s of the restart.
"""

import json
import sys

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import PartWriter

ORIGIN = "origin-2"


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final", origins=["origin-2", "origin-3"]).create_stream()
    require_success(await stream.post_batch(6, 1000), "the first batch")
    cluster.kill_node("origin-1")
    require_success(await stream.post_batch(6, 1000), "a batch with one origin down")
    cluster.kill_node(ORIGIN)
    machine_directory = cluster.get_machine_directory(ORIGIN)
    (working_directory := machine_directory / "elsewhere").mkdir()
    (working_directory / "cluster").symlink_to(machine_directory)
    directory = machine_directory if IS_CONTROL else "cluster" if "symlink" in sys.argv else ".."
    cluster.start_node(ORIGIN, f"{directory}/livetier.toml", working_directory)
    response = await stream.put_part(1000, timeout_s=10)
    status = await cluster.send_once(cluster.ports[ORIGIN] + 4, "/v1/status")
    state = json.loads(require_success(status, f"the status of {ORIGIN}").body)["replication"]["state"]
    log_event(f"the next part: {response.describe()}; {ORIGIN} is {state}")
    if not response.is_success:
        cluster.add_violation("ingest", f"two origins run, but no part is acknowledged for 10 s; {ORIGIN} is {state}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
