"""The loss of one origin stalls a live stream's viewers if the cluster has many idle tracks.

Promise: while a path exists, a playlist trails by at most 3 parts, and parts arrive within 1 s.
Trigger: `streams=` (1,020) streams of `tracks=` (64) tracks are created, within the documented limits, and get no media.
Each origin in turn is killed and restarted while one other stream is published and watched.
Expected: no part arrives over 1 s after its acknowledgement, and no playlist is refused. A refusal to create the streams passes too.
`--control` creates 10 such streams.
"""

import json
import time

from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.ingest import describe_track
from support.large_streams import (
    BlockingClient,
    LiveStream,
    create_stopped_cluster,
    format_cpu_usage,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case


def find_bug(cluster) -> str | None:
    start_until_ready(cluster, cluster.names)
    client = BlockingClient(cluster, "origin-1")
    live = LiveStream(cluster, cluster.edges)
    tracks = [describe_track(f"v{index}") for index in range(get_option("tracks", 64))]
    definition = json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks}).encode()
    for index in range(10 if IS_CONTROL else get_option("streams", 1020)):
        client.send_request(f"/v1/streams/idle-{index}", "PUT", definition)
    time.sleep(3)
    has_bug = False
    for origin in cluster.origins:
        start, ticks = get_time(), read_cpu_ticks()
        cluster.kill_node(origin)
        time.sleep(6)
        summary = live.summarize(start)
        log_event(f"after the loss of {origin}: {summary} {format_cpu_usage(ticks)}")
        has_bug |= summary["late_count"] > 0 or any(error.startswith("edge") for error in summary["errors"])
        start_until_ready(cluster, [origin])
        time.sleep(2)
    return "a part was late, or a playlist was refused" if has_bug else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
