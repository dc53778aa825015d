"""A new segment makes an edge reset the connections of DASH viewers who read at full speed.

Promise: a valid request that cannot be met gets 503 with `Retry-After`, or a reset after the headers, a reload by
`Location` is held and then answered, and the limit of 64 MiB bounds the memory of unsent documents.
Trigger: no fault and no overload. A stream with 3 audio tracks has a full window of 2 hours, so its manifest has 150 kB.
600 viewers on one thread reload it by `Location`, without `Accept-Encoding`. All responses share one copy of the periods.
Expected: every reload gets a response. With --control, the viewers accept gzip.
"""

import asyncio
import gzip
import html
import random
import re

from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, get_time, log_event
from support.runner import run_case
from support.writers import SegmentWriter

TRACKS = ["v0", "v1", "a0", "a1", "a2"]
SEGMENT_COUNT = 3600
VIEWER_COUNT = 600
RAMP_DURATION_S = 8
DURATION_S = 22
EXTRA_HEADER = "Accept-Encoding: gzip\r\n" if IS_CONTROL else ""


async def reload_manifests(cluster) -> None:
    await asyncio.sleep(random.uniform(0, RAMP_DURATION_S))
    url, writer = "manifest.mpd", None
    while True:
        if writer is None:
            reader, writer = await asyncio.open_connection(HOST, cluster.ports["edge-1"] + 1, limit=1 << 20)
        sent_at = get_time()
        writer.write(f"GET /live/final/{url} HTTP/1.1\r\nHost: {HOST}\r\n{EXTRA_HEADER}\r\n".encode())
        try:
            head = await reader.readuntil(b"\r\n\r\n")
        except (ConnectionError, asyncio.IncompleteReadError):
            cluster.counts["closed without a response"] += 1
            writer.close()
            writer = None
        else:
            body = await reader.readexactly(int(re.search(rb"content-length: (\d+)", head, re.IGNORECASE)[1]))
            cluster.counts[f"status {head[9:12].decode()}"] += 1
            if head[9:12] == b"200":
                pattern = rb"<Location>(.*?)</Location>"
                url = html.unescape((re.search(pattern, body) or re.search(pattern, gzip.decompress(body)))[1].decode())
        await asyncio.sleep(sent_at + 1 - get_time())


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", TRACKS, target_duration_s=3, part_target_s=2.1)
    await writer.create_stream()
    await writer.fill_window(SEGMENT_COUNT)
    publisher = asyncio.create_task(writer.publish_live_parts(SEGMENT_COUNT, {}))
    await asyncio.sleep(3)
    viewers = [asyncio.create_task(reload_manifests(cluster)) for _ in range(VIEWER_COUNT)]
    await asyncio.sleep(DURATION_S)
    assert not publisher.done(), "the publisher has failed"
    assert cluster.counts["status 200"], "no viewer got a manifest"
    for task in (publisher, *viewers):
        task.cancel()
    metrics = await cluster.fetch_metrics("edge-1")
    figures = {name: value for name, value in metrics.items() if "slow_reader" in name or "utilization" in name}
    summary = f"{dict(cluster.counts)}; {figures}; peak memory {cluster.read_peak_memory_mib('edge-1'):.0f} MiB"
    log_event(summary)
    if cluster.counts["closed without a response"]:
        cluster.add_violation("reset", summary)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1, has_proxies=False))
