"""An edge or a shield whose memory is capped a little above its documented limit aborts under slow readers.

Promise: parts use at most `cache_mib` and that much again or 1 GiB. Unsent documents and held requests use at most
64 MiB and 32 MiB for each thread.
Trigger: no fault. The edge has 4 threads, and RLIMIT_DATA caps it and its shield.
load=rewinds    waves of viewers request old segments of mixed sizes, over HTTP/1.1 and HTTP/2, with and without Range.
                They read nothing, and leave after each wave.
load=playlists  viewers request dvr.m3u8, start-overs and DASH manifests of a 6-hour window, and read nothing.
load=held       200 connections each hold 500 DASH reloads with a query of 8 kB.
Expected: both nodes stay within the limit, and serve another viewer.
"""

import asyncio
import random
import re
import resource
import socket

import h2.connection
from support.cluster import Cluster
from support.environment import HOST, get_option, log_event
from support.runner import run_case
from support.writers import SegmentWriter

LOAD = get_option("load", "rewinds")
THREAD_COUNT = 4
BASE_MIB = 128
LIMITS_MIB = {
    "edge-1": BASE_MIB + {"rewinds": 256 + 1024, "playlists": 80 * THREAD_COUNT, "held": 48 * THREAD_COUNT}[LOAD],
    "shield-1": BASE_MIB + 64 + 1024,
}
# RLIMIT_DATA also counts the untouched pages of stacks and buffers.
UNTOUCHED_MIB = 256
SEGMENT_COUNT = 400
LONG_SEGMENT_COUNT = 10_800


async def send_requests(cluster, paths: list[str], is_http2: bool, byte_range="") -> socket.socket:
    """Returns a connection from which nothing is read. HTTP/1.1 sends only the first of `paths`."""
    loop, connection = asyncio.get_running_loop(), socket.socket()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.setblocking(False)
    range_headers = [("range", byte_range)] * bool(byte_range)
    if is_http2:
        session = h2.connection.H2Connection()
        session.initiate_connection()
        session.encoder.header_table_size = 0
        encode = session.encoder.encode
        session.encoder.encode = lambda headers: encode(headers, huffman=False)
        for index, path in enumerate(paths):
            headers = [(":method", "GET"), (":scheme", "http"), (":authority", HOST), (":path", path), *range_headers]
            session.send_headers(2 * index + 1, headers, end_stream=True)
        data = session.data_to_send()
    else:
        lines = [f"GET {paths[0]} HTTP/1.1", f"Host: {HOST}", *(": ".join(header) for header in range_headers)]
        data = "\r\n".join([*lines, "", ""]).encode()
    try:
        await loop.sock_connect(connection, (HOST, cluster.ports["edge-1"] + 1))
        await loop.sock_sendall(connection, data)
    except ConnectionError:
        cluster.counts["closed connections"] += 1
    return connection


async def send_rewinds(cluster) -> str:
    writer = SegmentWriter(cluster, target_duration_s=6, part_target_s=1, segment_duration_us=6_000_000)
    await writer.create_stream()
    # Origins and shields store equal bodies once, which keeps the disks small. A cache holds each part separately.
    bodies = [random.randbytes(length) for length in (60_000, 300_000, 900_000, 2_500_000)]
    for msn in range(SEGMENT_COUNT):
        await writer.put_segment("v0", msn, random.choices(bodies, k=6))
    await writer.put_segments("v0", range(SEGMENT_COUNT, SEGMENT_COUNT + 20), 6)
    await writer.fetch_playlist("v0")
    paths = [f"{writer.get_track_path()}s{msn}.m4s" for msn in range(SEGMENT_COUNT)]
    for _ in range(5):
        connections = []
        for _ in range(400):
            byte_range = random.choice(["", "", "bytes=1000-", "bytes=-1000000"])
            connections.append(await send_requests(cluster, random.sample(paths, 2), random.random() < 0.5, byte_range))
            await asyncio.sleep(0.015)
        await asyncio.sleep(2)
        for connection in connections:
            connection.close()
    await asyncio.sleep(1)
    return paths[0]


async def send_document_requests(cluster) -> str:
    tracks = ["v0", "a0", "a1"]
    writer = SegmentWriter(cluster, "final", tracks, target_duration_s=3, part_target_s=2.1, window_s=21_600)
    await writer.create_stream()
    first_date_s = await writer.fill_window(LONG_SEGMENT_COUNT)
    cluster.tasks = [asyncio.create_task(writer.publish_live_parts(LONG_SEGMENT_COUNT, {}))]
    await asyncio.sleep(3)
    cluster.connections = []
    for _ in range(4000 if LOAD == "playlists" else 0):
        msn = random.randrange(LONG_SEGMENT_COUNT // 2)
        paths = [
            f"{writer.get_track_path('a0')}dvr.m3u8",
            f"{writer.get_track_path('v0')}clip-{msn}.m3u8",
            f"/live/final/manifest.mpd?start={first_date_s + 100 + 2 * msn:.3f}",
            "/live/final/manifest.mpd",
        ]
        cluster.connections.append(await send_requests(cluster, random.sample(paths, 4), random.random() < 0.5))
        await asyncio.sleep(0.005)
    if LOAD == "held":
        manifest = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
        version = int(re.search(r"reload=\w+-(\d+)", manifest)[1]) + 10**6
        paths = [f"/live/final/manifest.mpd?reload={writer.epoch}-{version}&hold=true&x={'x' * 8000}"] * 500
        for _ in range(200):
            cluster.connections.append(await send_requests(cluster, paths, True))
    return "/live/final/manifest.mpd"


async def run_scenario(cluster) -> None:
    for name, limit_mib in LIMITS_MIB.items():
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_DATA, ((limit_mib + UNTOUCHED_MIB) << 20,) * 2)
    path = await (send_rewinds if LOAD == "rewinds" else send_document_requests)(cluster)
    for name, limit_mib in LIMITS_MIB.items():
        if cluster.processes[name].poll() is not None:
            cluster.kill_node(name)
            return
        summary = f"{name} peaked at {(peak_mib := cluster.read_peak_memory_mib(name)):.0f} of {limit_mib} MiB"
        log_event(summary)
        if peak_mib > limit_mib:
            cluster.add_violation("memory", summary)
    metrics = await cluster.fetch_metrics("edge-1")
    log_event(str({name: value for name, value in metrics.items() if value and re.search("slow|refus", name)}))
    response = await cluster.fetch_from_edge("edge-1", path)
    if not response.is_success:
        cluster.add_violation("refused", f"another viewer's request for {path}: {response.describe()}")


if __name__ == "__main__":
    settings = f"[shield]\ncache_mib = 64\n[edge]\nthreads = {THREAD_COUNT}\n"
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, settings=settings, has_proxies=False))
