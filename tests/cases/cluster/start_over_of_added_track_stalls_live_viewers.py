"""HLS start-overs on a track that was added late block an edge's thread, because their playlists share no text.

Promise: parts reach live viewers within 1 s of their acknowledgement, and one core serves thousands of viewers. An edge
that is short of CPU time delays its newest viewers, and the others notice nothing.
Trigger: no fault. A stream has a full window of 6 hours, and then gets a second audio track. One LL-HLS viewer plays it live.
Then 300 viewers start over on the added track, each from another time, and reload without deltas every 2 s. They load no media.
Expected: the first viewer still gets each playlist within 1 s of the acknowledgement of its part.
--control: the same viewers play the first audio track.
"""

import asyncio
import json
import random

from dash_start_over_stalls_live_viewers import SEGMENT_COUNT, play_live_playlists
from support.client import Client
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition
from support.ingest import describe_track
from support.runner import run_case
from support.writers import SegmentWriter

VIEWER_COUNT = get_option("viewers", 300)
RAMP_DURATION_S, MEASUREMENT_DURATION_S = 10, 16


async def reload_playlists(cluster, path: str, delays_s: list) -> None:
    client = Client(cluster, cluster.ports["edge-1"] + 1)
    await asyncio.sleep(random.uniform(0, RAMP_DURATION_S))
    while True:
        response = await client.send_request(path, headers={"Accept-Encoding": "gzip, br"})
        cluster.counts[f"start-over status {response.status}"] += 1
        delays_s.append(response.finished_at - response.sent_at)
        await asyncio.sleep(response.sent_at + 2 - get_time())


def read_cpu_time_s(cluster) -> float:
    with open(f"/proc/{cluster.processes['edge-1'].pid}/stat") as file:
        return sum(map(int, file.read().rpartition(")")[2].split()[11:13])) / 100


async def run_scenario(cluster) -> None:
    limits = {"target_duration_s": 3, "part_target_s": 2.1, "window_s": 2 * SEGMENT_COUNT}
    writer = await SegmentWriter(cluster, "final", ["v0", "a0"], **limits).create_stream()
    await writer.fill_window(SEGMENT_COUNT)
    await writer.send_checked("PUT", "/tracks/a1", json.dumps(describe_track("a1")).encode())
    await writer.send_checked("PUT", "/tracks/a1/init", b"section")
    writer.tracks.append("a1")
    acknowledged_at, delays, reload_delays_s = {}, [], []
    tasks = [asyncio.create_task(writer.publish_live_parts(SEGMENT_COUNT, acknowledged_at))]
    await asyncio.sleep(3)
    path = writer.get_track_path("v0") + f"live-{SEGMENT_COUNT - 48}.m3u8"
    tasks.append(asyncio.create_task(play_live_playlists(cluster, path, acknowledged_at, delays)))
    await asyncio.sleep(4)
    require_condition(max(delay_s for _, delay_s in delays) < 0.5, "the live viewer is late without other viewers")
    directory = writer.get_track_path("a0" if IS_CONTROL else "a1")
    paths = [f"{directory}clip-{100 + index}.m3u8" for index in range(VIEWER_COUNT)]
    tasks += [asyncio.create_task(reload_playlists(cluster, path, reload_delays_s)) for path in paths]
    await asyncio.sleep(RAMP_DURATION_S + 2)
    measured_from, cpu_time_s, reload_delays_s[:] = get_time(), read_cpu_time_s(cluster), []
    await asyncio.sleep(MEASUREMENT_DURATION_S)
    measured_s = [delay_s for at_time, delay_s in delays if at_time >= measured_from]
    late_count = sum(delay_s > 1 for delay_s in measured_s)
    summary = (
        f"{late_count} of {len(measured_s)} live playlists came over 1 s after their part "
        f"(maximum {max(measured_s, default=0):.2f} s), beside {len(reload_delays_s)} start-over reloads "
        f"(maximum {max(reload_delays_s):.2f} s) and {read_cpu_time_s(cluster) - cpu_time_s:.1f} s of the edge's CPU time"
    )
    log_event(f"{summary}; {dict(cluster.counts)}")
    if late_count >= 2 or not measured_s:
        cluster.add_violation("late", summary)
    for task in tasks:
        task.cancel()


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, has_proxies=False))
