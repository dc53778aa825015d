"""Viewers who rewind at the same moment make an edge use several times its limit for part memory.

Promise: complete parts use at most `cache_mib`; fills and slow readers add at most that much again or 1 GiB, and beyond
it rewind misses get 503. With the default of 256 MiB that is 1,280 MiB. This script allows 384 MiB more.
Trigger: no fault. Within 0.3 s, 130 viewers each request another old segment of 15 MB (6 s at 20 Mbit/s), and read it
at 64 kB/s.
Expected: the edge refuses or delays rewind misses before its memory exceeds the limit.
With --control, the same viewers arrive 0.15 s apart. The script needs 7 GB of memory.
"""

import asyncio
import random
import socket

from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, log_event
from support.runner import run_case
from support.writers import SegmentWriter

VIEWER_COUNT = 130
PART_COUNT = 6
PART_BYTES = 2_500_000
ARRIVAL_INTERVAL_S = 0.15 if IS_CONTROL else 0.002
LIMIT_MIB = 256 + 1024 + 384


async def read_segment_slowly(cluster, path: str) -> None:
    loop = asyncio.get_running_loop()
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.setblocking(False)
        await loop.sock_connect(connection, (HOST, cluster.ports["edge-1"] + 1))
        request = f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\nConnection: close\r\n\r\n"
        await loop.sock_sendall(connection, request.encode())
        cluster.counts[f"status {(await loop.sock_recv(connection, 4096))[9:12].decode()}"] += 1
        while await loop.sock_recv(connection, 64_000):
            await asyncio.sleep(1)


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(
        cluster, "final", ["v0"], target_duration_s=6, part_target_s=1, segment_duration_us=6_000_000
    )
    await writer.create_stream()
    # Origins and shields store equal bodies once, which keeps the disks small. An edge caches each part separately.
    bodies = [random.randbytes(PART_BYTES) for _ in range(PART_COUNT)]
    for msn in range(VIEWER_COUNT + 1):
        await writer.put_segment("v0", msn, bodies)
    await writer.put_segments("v0", range(VIEWER_COUNT + 1, VIEWER_COUNT + 21), PART_COUNT)
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    await writer.fetch_playlist("v0")
    track_path = writer.get_track_path("v0")
    response = await cluster.fetch_from_edge("edge-1", f"{track_path}s{VIEWER_COUNT}.m4s")
    assert response.is_success, f"a lone rewind: {response.describe()}"
    await asyncio.sleep(2)
    viewers = []
    for msn in range(VIEWER_COUNT):
        viewers.append(asyncio.create_task(read_segment_slowly(cluster, f"{track_path}s{msn}.m4s")))
        await asyncio.sleep(ARRIVAL_INTERVAL_S)
    await asyncio.sleep(12)
    assert cluster.counts["status 200"], "no rewind has started"
    peak_mib = cluster.read_peak_memory_mib("edge-1")
    summary = f"the edge's memory peaked at {peak_mib:.0f} MiB, with {dict(cluster.counts)}"
    log_event(summary)
    if peak_mib > LIMIT_MIB:
        cluster.add_violation("memory", f"{summary}; expected at most {LIMIT_MIB} MiB")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1, has_proxies=False, stopped_names=["edge-1"]))
