"""Slow rewinding viewers make an edge exceed its documented limit for part memory.

Promise: RL-1 (at most `cache_mib`, plus max(half, 64 MiB) for fills, plus max(`cache_mib`, 1 GiB) for slow readers).
With the default of 256 MiB that is 1,408 MiB. This script allows 128 MiB more for everything else.
Trigger: 400 viewers each request another old segment of 4 MB, and read it at 16 kB/s.
Expected: the edge refuses rewind misses before its memory exceeds the limit.
With --control, the viewers read at full speed. The script needs 3 GB of memory.
"""

import socket

from audit_support import *
from delivery_support import *

VIEWER_COUNT = 400
PART_BYTES = 1_000_000
LIMIT_MIB = 256 + 128 + 1024 + 128


def read_memory_mib(cluster, field_name: str) -> float:
    status = Path(f"/proc/{cluster.processes['edge-1'].pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s+(\d+)", status)[1]) / 1024


async def read_segment(cluster, path: str, started: asyncio.Event) -> None:
    loop = asyncio.get_running_loop()
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        connection.setblocking(False)
        await loop.sock_connect(connection, (HOST, cluster.ports["edge-1"] + 1))
        await loop.sock_sendall(
            connection, f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\nConnection: close\r\n\r\n".encode()
        )
        cluster.counts[f"status {(await loop.sock_recv(connection, 4096))[9:12].decode()}"] += 1
        started.set()
        while await loop.sock_recv(connection, 1 << 20 if IS_CONTROL else 16_000):
            await asyncio.sleep(0 if IS_CONTROL else 1)


async def run_scenario(cluster) -> None:
    await cluster.start(excluded_names=["edge-1"])
    writer = StreamWriter(cluster, "final", ["v0"])
    await writer.create_stream()
    # Origins and shields store equal bodies once, which keeps the disks small. An edge caches each part separately.
    bodies = [random.randbytes(PART_BYTES) for _ in range(4)]
    for msn in range(VIEWER_COUNT):
        batch = b"".join(
            f"{writer.format_part_query(msn, part, 4, '')} {PART_BYTES}\n".encode() + bodies[part] for part in range(4)
        )
        await writer.send_checked("/tracks/v0/parts", "POST", batch)
    await writer.put_segments(["v0"], range(VIEWER_COUNT, VIEWER_COUNT + 20))
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    await fetch_media_playlist(writer, "edge-1", "v0")
    log_event(f"the edge starts with {read_memory_mib(cluster, 'VmRSS'):.0f} MiB")
    viewers = []
    for msn in range(VIEWER_COUNT):
        started = asyncio.Event()
        viewers.append(asyncio.create_task(read_segment(cluster, f"{writer.get_track_path('v0')}s{msn}.m4s", started)))
        await asyncio.wait_for(started.wait(), 5)
        await asyncio.sleep(0.03)
    await asyncio.sleep(2)
    peak_mib = read_memory_mib(cluster, "VmHWM")
    summary = f"the edge's memory peaked at {peak_mib:.0f} MiB, with {sum(not viewer.done() for viewer in viewers)} open responses"
    cluster.add_violation(
        "memory", f"{summary}; expected at most {LIMIT_MIB} MiB"
    ) if peak_mib > LIMIT_MIB else log_event(summary)


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
