"""After a new epoch, disks of the documented size fill up, and every upload gets 507 until the old epoch has expired.

Promise: an origin needs the retention's media plus 7%, 10 s of media and 64 MiB, and uploads succeed while two origins
are reachable.
Trigger: a stream of 24 Mbit/s has filled its window of 60 s. The file `restored` is then created on a running origin, as
after a late report of a restore, so the stream gets a new epoch. `--control` leaves that out.
Expected: no upload gets 507 in the following 65 s.
"""

import asyncio

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.procedures import measure_part_files
from support.publisher import PART_DURATION_S
from support.runner import run_case
from support.writers import PartWriter

WINDOW_S, RETENTION_S, BYTES_PER_S = 60, 70, 3_000_000
DISK_BYTES = int(BYTES_PER_S * (RETENTION_S * 1.07 + 10)) + (64 << 20)


async def publish_for(stream: PartWriter, duration_s: float) -> list[float]:
    """Uploads in real time, and returns the times of the uploads that got 507."""
    refusal_times, started_at = [], get_time()
    for index in range(int(duration_s / PART_DURATION_S)):
        await asyncio.sleep(started_at + index * PART_DURATION_S - get_time())
        response = await stream.put_part(int(BYTES_PER_S * PART_DURATION_S))
        stream.bodies.clear()
        if response.status == 507:
            refusal_times.append(get_time() - started_at)
        else:
            require_success(response, "an upload")
    return refusal_times


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final", window_s=WINDOW_S).create_stream()
    if await publish_for(stream, RETENTION_S + 5):
        raise RuntimeError("the first window does not fit")
    if not IS_CONTROL:
        (cluster.get_data_directory("origin-1") / "restored").touch()
    refusal_times = await publish_for(stream, 65)
    epoch = (await stream.fetch_state())["epoch"]
    log_event(f"epoch {stream.epoch} -> {epoch}; {measure_part_files(cluster, 'origin-1')} of {DISK_BYTES} bytes")
    if refusal_times:
        cluster.add_violation(
            "full", f"{len(refusal_times)} uploads got 507, from {refusal_times[0]:.0f} s to {refusal_times[-1]:.0f} s"
        )


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, settings=f"[origin]\nmax_disk_bytes = {DISK_BYTES}\n"))
