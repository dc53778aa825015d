"""With one origin down, another restarts after a jump of its clock, and ingest stops until the first returns.

Promise: a clock jump changes no recovery, and with one origin down, ingest resumes after another's process restarts.
Trigger: origin-1 is down. The process of origin-2 restarts, and finds its position file 8 days old, as after a jump of the
clock. `--control` has 6 days. The script changes the file's time instead of the clock, because an origin with a fast clock
also removes the position files of the machine's other stopped origins.
Expected: a part is acknowledged within 10 s of the restart.
"""

import json
import os
import time

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.procedures import list_position_files
from support.runner import run_case
from support.writers import PartWriter

ORIGIN = "origin-2"
AGE_DAYS = 6 if IS_CONTROL else 8


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final", origins=["origin-2", "origin-3"]).create_stream()
    cluster.kill_node("origin-1")
    require_success(await stream.post_batch(6, 1000), "a batch with one origin down")
    position_paths = list_position_files(cluster, ORIGIN)
    cluster.kill_node(ORIGIN)
    modified_at = time.time() - AGE_DAYS * 86_400
    for path in position_paths:
        os.utime(path, (modified_at, modified_at))
    cluster.start_node(ORIGIN)
    response = await stream.put_part(1000, timeout_s=10)
    status = await cluster.send_once(cluster.ports[ORIGIN] + 4, "/v1/status")
    state = json.loads(require_success(status, f"the status of {ORIGIN}").body)["replication"]["state"]
    log_event(f"the next part: {response.describe()}; {ORIGIN} is {state}")
    if not response.is_success:
        cluster.add_violation("ingest", f"two origins run, but no part is acknowledged for 10 s; {ORIGIN} is {state}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
