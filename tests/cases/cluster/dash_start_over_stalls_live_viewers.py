"""DASH viewers who have started over from different times block an edge's thread at every new segment.

Promise: parts reach live viewers within 1 s of their acknowledgement, and one core serves thousands of viewers. An edge
that is short of CPU time delays its newest viewers, and the others notice nothing.
Trigger: no fault. A stream with 7 tracks has a full window of 6 hours. One LL-HLS viewer plays it live. Then 1,000 viewers
join the same thread with `manifest.mpd?start=TIME`, each with another time, and reload by `Location`. They load no media.
Expected: the first viewer still gets each playlist within 1 s of the acknowledgement of its part. The edge may refuse the
later viewers. With --control, all of them use the same `start`.
"""

import asyncio
import gzip
import html
import multiprocessing
import random
import re

from support.client import Client
from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, get_time, log_event
from support.playlist import PARTS_PER_SEGMENT
from support.runner import run_case
from support.writers import SegmentWriter, find_variant_path

TRACKS = ["v0", "v1", "v2", "v3", "v4", "v5", "a0"]
SEGMENT_COUNT = 10_800
VIEWER_COUNT = 1000
RAMP_DURATION_S = 12
MEASUREMENT_DURATION_S = 16


async def reload_manifests(port: int, url: str, reload_count) -> None:
    """The root element is in a stored DEFLATE block or in plain text, unless a later version compresses it."""
    await asyncio.sleep(random.uniform(0, RAMP_DURATION_S))
    reader, writer = await asyncio.open_connection(HOST, port)
    while True:
        sent_at = get_time()
        writer.write(f"GET /live/final/{url} HTTP/1.1\r\nHost: {HOST}\r\nAccept-Encoding: gzip\r\n\r\n".encode())
        head = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(re.search(rb"content-length: (\d+)", head, re.IGNORECASE)[1]))
        if head[9:12] == b"200":
            pattern = rb"<Location>(.*?)</Location>"
            url = html.unescape((re.search(pattern, body) or re.search(pattern, gzip.decompress(body)))[1].decode())
            reload_count.value += 1
        await asyncio.sleep(sent_at + 1 - get_time())


def run_dash_viewers(port: int, urls: list[str], reload_count) -> None:
    async def run_all() -> None:
        await asyncio.gather(*(reload_manifests(port, url, reload_count) for url in urls), return_exceptions=True)

    asyncio.run(run_all())


async def play_live_playlists(cluster, path: str, acknowledged_at: dict, delays: list) -> None:
    client = Client(cluster, cluster.ports["edge-1"] + 1)
    for index in range(max(acknowledged_at) + 1, 10**6):
        offset, part = divmod(index, PARTS_PER_SEGMENT)
        query = f"?_HLS_msn={SEGMENT_COUNT + offset}&_HLS_part={part}&_HLS_skip=YES"
        while not (response := await client.send_request(path + query)).is_success:
            cluster.counts[f"live status {response.status}"] += 1
            await asyncio.sleep(0.1)
        delays.append((get_time(), get_time() - acknowledged_at.get(index, get_time())))


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", TRACKS, target_duration_s=3, part_target_s=2.1, window_s=2 * SEGMENT_COUNT)
    await writer.create_stream()
    first_date_s = await writer.fill_window(SEGMENT_COUNT)
    acknowledged_at, delays = {}, []
    tasks = [asyncio.create_task(writer.publish_live_parts(SEGMENT_COUNT, acknowledged_at))]
    await asyncio.sleep(3)
    path = await find_variant_path(cluster, "/live/final/master.m3u8")
    tasks.append(asyncio.create_task(play_live_playlists(cluster, path, acknowledged_at, delays)))
    await asyncio.sleep(4)
    assert max(delay_s for _, delay_s in delays) < 0.5, "the live viewer is late without other viewers"
    starts_s = [first_date_s + 100 + (0 if IS_CONTROL else 2 * index) for index in range(VIEWER_COUNT)]
    context = multiprocessing.get_context("spawn")
    reload_count = context.RawValue("q", 0)
    arguments = (cluster.ports["edge-1"] + 1, [f"manifest.mpd?start={start:.3f}" for start in starts_s], reload_count)
    viewers = context.Process(target=run_dash_viewers, args=arguments, daemon=True)
    viewers.start()
    await asyncio.sleep(RAMP_DURATION_S + 2)
    measured_from = get_time()
    await asyncio.sleep(MEASUREMENT_DURATION_S)
    viewers.kill()
    assert not any(task.done() for task in tasks), "the publisher or the live viewer has failed"
    assert reload_count.value, "no DASH viewer got a manifest"
    measured_s = [delay_s for at_time, delay_s in delays if at_time >= measured_from]
    late_count = sum(delay_s > 1 for delay_s in measured_s)
    summary = (
        f"{late_count} of {len(measured_s)} live playlists came over 1 s after their part "
        f"(maximum {max(measured_s, default=0):.2f} s), beside {reload_count.value} DASH manifests"
    )
    log_event(summary)
    if late_count >= 2 or not measured_s:
        cluster.add_violation("late", summary)
    for task in tasks:
        task.cancel()


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1, has_proxies=False))
