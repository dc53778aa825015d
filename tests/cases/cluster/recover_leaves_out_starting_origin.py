"""`livetier recover` leaves out an origin that runs and answers, while it is still opening its disk, and its parts are lost.

Promise: `recover` refuses to leave out a running origin, and an acknowledged part is kept while a disk has it.
Trigger: origin-2 is down while the other two acknowledge 12 parts. origin-3 then loses its disk, and origin-1 restarts. Its
disk is slow, so the scan of its unsealed part file takes about 10 s. Meanwhile all three admin listeners answer, and the
operator runs `recover --accept-data-loss`. `--control` leaves the command out. It needs a C compiler.
Expected: the command refuses or waits, and the stream has every acknowledged part once origin-1 has started.
"""

import asyncio
import json

from support.client import require_success
from support.cluster import Cluster, run_command
from support.disk_faults import delay_reads
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import PartWriter

PART_COUNT = 24
READ_DELAY_MS = 200


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(PART_COUNT // 2, 1000), "the first batch")
    await asyncio.sleep(1)
    cluster.kill_node("origin-2")
    require_success(await stream.post_batch(PART_COUNT // 2, 1000), "the batch without origin-2")
    cluster.kill_node("origin-3")
    cluster.wipe_disk("origin-3")
    cluster.kill_node("origin-1")
    fault_path = delay_reads(cluster, "origin-1", READ_DELAY_MS, ".parts")
    for name in cluster.origins:
        cluster.start_node(name)
    await asyncio.sleep(2)
    for name in cluster.origins:
        response = require_success(
            await cluster.send_once(cluster.ports[name] + 4, "/v1/status"), f"the status of {name}"
        )
        log_event(
            f"{name} answers, with the replication state {(json.loads(response.body).get('replication') or {}).get('state')}"
        )
    if not IS_CONTROL:
        log_event((await run_command(cluster, "recover", "--accept-data-loss"))[1])
    fault_path.unlink()
    if not await cluster.wait_until_ready(cluster.origins, 30):
        raise RuntimeError("the origins are not ready 30 s after the disk of origin-1 has recovered")
    track = (await stream.fetch_state())["tracks"][0]
    if (part_count := 6 * track["next_msn"] + track["next_part"]) < PART_COUNT:
        cluster.add_violation("lost", f"{PART_COUNT} parts were acknowledged, and the stream has {part_count}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
