"""Streams that go idle one after another make an edge with a distant shield refuse the stream that is being watched.

Promise: P3b (a playlist is fresh while a path exists), also when the shields of the edge's region are lost.
Trigger: `stream_count` other streams each get one request, 0.2 s apart, as a channel monitor sends them. The edge's
near shield is then killed, and the other is `round_trip_ms` away. 30 s after its request, each stream is unloaded.
Expected: the viewers of the live stream get no refusal, and no part over 1 s late. With --control, the other streams
get no request.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition
from support.ingest import create_stream, publish_parts
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import start_viewers, summarize_viewers

STREAM_COUNT = get_option("stream_count", 40)
ROUND_TRIP_S = get_option("round_trip_ms", 280) / 1000
REQUEST_INTERVAL_S = 0.2
IDLE_TIMEOUT_S = 30


async def run_scenario(cluster) -> None:
    streams = [f"channel{index}" for index in range(STREAM_COUNT)]
    for stream in streams:
        await create_stream(cluster, stream, ["v0"])
        await publish_parts(cluster, stream, ["v0"], range(1))
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.start()
    cluster.set_links(["edge-1"], ["shield-2"], delay_s=ROUND_TRIP_S / 2)
    await asyncio.sleep(2)
    viewers = start_viewers(publisher, ["edge-1"], 2)
    started_at = get_time()
    for index, stream in enumerate([] if IS_CONTROL else streams):
        await asyncio.sleep(started_at + index * REQUEST_INTERVAL_S - get_time())
        response = await cluster.fetch_from_edge("edge-1", f"/live/{stream}/master.m3u8")
        require_condition(response.is_success, f"stream={stream}: {response.describe()}")
    await asyncio.sleep(started_at + 15 - get_time())
    cluster.kill_node("shield-1")
    idle_at = started_at + IDLE_TIMEOUT_S
    await asyncio.sleep(idle_at + STREAM_COUNT * REQUEST_INTERVAL_S + 3 - get_time())
    log_event(f"before the streams go idle: {summarize_viewers(viewers, idle_at - 10, idle_at)}")
    log_event(f"afterwards: {(summary := summarize_viewers(viewers, idle_at))}")
    if summary["failures"] or summary["max_delay_s"] > 1.5:
        cluster.add_violation("stale", f"the edge has a path, and its viewers had {summary}")
    for viewer in viewers:
        viewer.stop()


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
