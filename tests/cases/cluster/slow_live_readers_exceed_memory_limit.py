"""Slow readers of live segments keep them in an edge's memory without any limit.

Promise: complete parts use at most `cache_mib`, and fills and slow readers add at most that much again or 1 GiB. With
the default of 256 MiB that is 1,280 MiB. This script allows 384 MiB more.
Trigger: no fault. For each of 170 segments of 15 MB, one viewer requests the segment while it is the newest, and reads it at
16 kB/s, which is far above the minimum rate. The segments are published faster than real time only to shorten the run.
Expected: the edge's memory stays within the limit. It may reset the slowest readers.
With --control, the viewers read at full speed. The script needs 6 GB of memory.
"""

import asyncio
import random
import socket

from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, log_event
from support.runner import run_case
from support.writers import SegmentWriter

SEGMENT_COUNT = 170
PART_COUNT = 6
PART_BYTES = 2_500_000
LIMIT_MIB = 256 + 1024 + 384


async def read_segment(cluster, path: str, started: asyncio.Event) -> None:
    loop = asyncio.get_running_loop()
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20 if IS_CONTROL else 65536)
        connection.setblocking(False)
        await loop.sock_connect(connection, (HOST, cluster.ports["edge-1"] + 1))
        request = f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\nConnection: close\r\n\r\n"
        await loop.sock_sendall(connection, request.encode())
        cluster.counts[f"status {(await loop.sock_recv(connection, 4096))[9:12].decode()}"] += 1
        started.set()
        while await loop.sock_recv(connection, 1 << 20 if IS_CONTROL else 16_000):
            await asyncio.sleep(0 if IS_CONTROL else 1)


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(
        cluster, "final", ["v0"], target_duration_s=6, part_target_s=1, segment_duration_us=6_000_000
    )
    await writer.create_stream()
    # Origins and shields store equal bodies once, which keeps the disks small. An edge caches each part separately.
    bodies = [random.randbytes(PART_BYTES) for _ in range(PART_COUNT)]
    viewers = []
    for msn in range(SEGMENT_COUNT):
        await writer.put_segment("v0", msn, bodies)
        started = asyncio.Event()
        viewers.append(asyncio.create_task(read_segment(cluster, f"{writer.get_track_path('v0')}s{msn}.m4s", started)))
        await asyncio.wait_for(started.wait(), 10)
        await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    assert cluster.counts["status 200"], "no response has started"
    peak_mib = cluster.read_peak_memory_mib("edge-1")
    open_count = sum(not viewer.done() for viewer in viewers)
    summary = f"the edge's memory peaked at {peak_mib:.0f} MiB, with {open_count} open responses"
    log_event(summary)
    if peak_mib > LIMIT_MIB:
        cluster.add_violation("memory", f"{summary}; expected at most {LIMIT_MIB} MiB")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1, has_proxies=False))
