"""One stream with a full long window makes the origins change their leader, and pauses all ingest, without any fault.

Promise: only a dead, paused, cut-off or slow leader is replaced, and a window of up to 24 hours goes unnoticed.
Trigger: one stream of `tracks=` (16) tracks has `hours=` (24) of parts. The cluster then only takes one other live track for 30 s.
Expected: no leader change. `--control` writes 1 hour.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.large_streams import (
    BlockingClient,
    LiveStream,
    create_stopped_cluster,
    create_video_stream,
    format_cpu_usage,
    read_cpu_ticks,
    send_with_retries,
    start_until_ready,
)
from support.publisher import format_part_query
from support.runner import run_case

BATCH_PART_COUNT = 252


def fill_tracks(cluster, track_count: int, duration_s: int) -> None:
    clients = [BlockingClient(cluster, cluster.origins[index % 3]) for index in range(track_count)]
    create_video_stream(clients[0], "long", track_count, 86_400)
    with ThreadPoolExecutor(track_count) as executor:
        for start in range(0, 3 * duration_s, BATCH_PART_COUNT):
            body = b"".join(
                f"{format_part_query(start + offset)} 8\n".encode() + bytes(8) for offset in range(BATCH_PART_COUNT)
            )
            paths = [f"/v1/streams/long/tracks/v{index}/parts" for index in range(track_count)]
            list(executor.map(send_with_retries, clients, paths, ["POST"] * track_count, [body] * track_count))


def count_leader_changes(cluster) -> int:
    return int(max(cluster.get_metrics(name)["origin_leader_changes_total"] for name in cluster.origins))


def find_bug(cluster) -> str | None:
    start_until_ready(cluster, cluster.origins)
    fill_tracks(cluster, get_option("tracks", 16), 3600 * (1 if IS_CONTROL else get_option("hours", 24)))
    log_event("the window is filled")
    start_until_ready(cluster, cluster.shields + cluster.edges)
    live = LiveStream(cluster, cluster.edges)
    time.sleep(3)
    start, ticks, previous_count = get_time(), read_cpu_ticks(), count_leader_changes(cluster)
    time.sleep(30)
    change_count = count_leader_changes(cluster) - previous_count
    log_event(f"{change_count} leader changes in 30 s; {live.summarize(start)} {format_cpu_usage(ticks)}")
    return f"{change_count} leader changes without a fault" if change_count >= 2 else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster(settings="[origin]\nsnapshot_log_bytes = 67108864\n"))
