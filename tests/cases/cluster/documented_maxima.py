"""The largest documented numbers of streams and tracks, and the longest window, beside a watched stream.

Promise: every promise holds at those limits, and the excess is refused clearly.
Trigger: `streams=` (1023) streams of `tracks=` (7) tracks get `history=` (40) seconds of parts, in a window of 24 hours. One more
stream is published and watched. A viewer opens the first filled stream, the leader is killed and restarts, and a second edge starts.
Expected: a request beyond each limit gets 400. The filled stream's oldest part is served. No upload of the watched stream waits for
0.67 s, no part of it is 1 s late, and its viewer gets no error.
"""

import asyncio
import json
import time

from support.environment import get_option, get_time, log_event
from support.ingest import describe_track
from support.large_streams import (
    BlockingClient,
    LiveStream,
    create_stopped_cluster,
    fill_streams,
    format_cpu_usage,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case

MAX_STREAMS, MAX_TRACKS, MAX_WINDOW_S = 1024, 64, 86_400
STREAM_COUNT = get_option("streams", MAX_STREAMS - 1)
MAX_UPLOAD_S = 0.67


def check_excess(cluster):
    client = BlockingClient(cluster, cluster.origins[0])
    excesses = [(MAX_TRACKS + 1, 60), (1, MAX_WINDOW_S + 1)] + [(1, 60)] * (STREAM_COUNT + 1 == MAX_STREAMS)
    for track_count, window_s in excesses:
        tracks = [describe_track(f"v{index}") for index in range(track_count)]
        definition = {"target_duration_s": 2, "part_target_s": 0.334, "window_s": window_s, "tracks": tracks}
        response = client.send_request("/v1/streams/excess", "PUT", json.dumps(definition).encode())
        log_event(f"{track_count=} {window_s=}: {response.status} {response.body.decode()}")
        if response.status != 400:
            yield f"a stream with {track_count=} and {window_s=} got {response.status}"


def read_oldest_part(cluster, edge: str):
    client, started_at = BlockingClient(cluster, edge), get_time()
    status = json.loads(BlockingClient(cluster, cluster.origins[0]).send_request("/v1/streams/filled-1").body)
    directory = f"/live/filled-1/{status['epoch']}/v0"
    for path in ("/live/filled-1/master.m3u8", f"{directory}/dvr.m3u8", f"{directory}/p0.m4s"):
        while (response := client.send_request(path)).status == 503 and get_time() < started_at + 60:
            time.sleep(0.1)
        log_event(f"{edge} {path}: {response.status}, {len(response.body)} bytes after {get_time() - started_at:.2f} s")
        if response.status != 200:
            yield f"{path} got {response.status}"


def restart_leader(cluster):
    leader = asyncio.run(cluster.find_leader())
    cluster.kill_node(leader)
    time.sleep(3)
    log_event(f"{leader} is ready after {start_until_ready(cluster, [leader], 120)} s")
    return []


def start_second_edge(cluster):
    log_event(f"edge-2 is ready after {start_until_ready(cluster, ['edge-2'], 60)} s")
    return read_oldest_part(cluster, "edge-2")


def find_bugs(cluster):
    start_until_ready(cluster, cluster.origins)
    fill_streams(cluster, STREAM_COUNT, get_option("history", 40), get_option("tracks", 7), MAX_WINDOW_S)
    log_event(f"filled; the caches are ready after {start_until_ready(cluster, [*cluster.shields, 'edge-1'], 120)} s")
    live = LiveStream(cluster, ["edge-1"])
    yield from check_excess(cluster)
    for run_phase in (lambda _: [], lambda _: read_oldest_part(cluster, "edge-1"), restart_leader, start_second_edge):
        start, ticks = get_time(), read_cpu_ticks()
        yield from run_phase(cluster)
        time.sleep(12)
        summary = live.summarize(start)
        log_event(f"{summary} {format_cpu_usage(ticks)}")
        if summary["errors"] or summary["late_count"] or summary["max_upload_s"] >= MAX_UPLOAD_S:
            yield f"the watched stream is harmed: {summary}"
    log_event(f"peak MiB: { {name: round(cluster.read_peak_memory_mib(name)) for name in cluster.names} }")


if __name__ == "__main__":
    settings = "[origin]\nmax_parts_per_s = 1000000\n"
    run_case(find_bugs, create_stopped_cluster(edge_count=2, settings=settings))
