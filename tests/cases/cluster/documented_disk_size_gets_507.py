"""Origins with exactly the documented disk size must not refuse uploads.

Promise: docs/deployment.md, Disks: the bitrate times the retention, plus 7%, 64 MiB and 10 s of media.
Trigger: 1.2 MB/s, a window of 60 s (retention 70 s), and that `max_disk_bytes`. `--smaller` allows only 130% plus 4 MiB.
Expected: no upload gets 507 in 150 s, which includes the deletion of the first file.
"""

import asyncio
import random
import sys

from support.cluster import Cluster
from support.environment import get_time
from support.ingest import create_stream, format_position, send_ingest
from support.runner import run_case

PART_BYTES = 400_000
RETAINED_BYTES = 70 * 3 * PART_BYTES
MAX_DISK_BYTES = int(1.07 * RETAINED_BYTES) + (64 << 20) + 10 * 3 * PART_BYTES
if "--smaller" in sys.argv:
    MAX_DISK_BYTES = int(1.3 * RETAINED_BYTES) + (4 << 20)


async def run_scenario(cluster):
    await create_stream(cluster, "match", ["v0"], window_s=60)
    started_at, violations = get_time(), []
    for index in range(450):
        await asyncio.sleep(max(0, started_at + index / 3 - get_time()))
        path, body = f"match/tracks/v0/parts/{format_position(index)}", random.randbytes(PART_BYTES)
        sent_at, refusal_count = get_time(), 0
        while (await send_ingest(cluster, path, body=body)).status == 507 and get_time() < sent_at + 20:
            refusal_count += 1
            await asyncio.sleep(0.1)
        if refusal_count:
            return [f"part {index} got 507 for {get_time() - sent_at:.1f} s"]
    return violations


if __name__ == "__main__":
    run_case(
        run_scenario, Cluster(shield_count=1, edge_count=1, settings=f"[origin]\nmax_disk_bytes = {MAX_DISK_BYTES}\n")
    )
