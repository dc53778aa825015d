"""The audio and the video of a clip with a future `end` stop with different segments.

Promise: a future `end` stops with the segment that reaches it. docs/start-over.md: a clip consists of whole segments.
Trigger: clips whose `end` is swept in steps of 2 ms across the first 0.15 s of four future segments. Each track compares
  `end` less 0.1 s with its own dates, and the segments of audio and video begin a few milliseconds apart.
Expected: both playlists of each clip end with the same media sequence number. Otherwise the last 2 s have no sound or no
  picture, and with --player stock hls.js freezes before them and never ends.
--control sweeps the middle of the segments.
"""

import asyncio
import sys
import time

from support.browser import get_edge_url, run_player_case
from support.cluster import Cluster
from support.demo_stream import (
    SEGMENT_DURATION_S,
    STREAM,
    fetch_document,
    fetch_playlist_paths,
    fetch_segment_dates,
    parse_segment_dates,
    sleep_until,
    start_demo,
)
from support.environment import IS_CONTROL, log_event
from support.runner import run_case


async def check_playlists(cluster):
    await start_demo(cluster)
    newest_end_s = max((await fetch_segment_dates(cluster))["video"].values())[1]
    boundaries_s = [newest_end_s + index * SEGMENT_DURATION_S for index in range(6, 10)]
    clips = {}
    for boundary_s in boundaries_s:
        queries = {
            offset_ms: f"start={newest_end_s - 7:.3f}&end={boundary_s + IS_CONTROL + offset_ms / 1000:.3f}"
            for offset_ms in range(0, 150, 2)
        }
        requests = (fetch_playlist_paths(cluster, f"master.m3u8?{query}") for query in queries.values())
        for offset_ms, paths in zip(queries, await asyncio.gather(*requests), strict=True):
            clips[round(boundary_s - newest_end_s), offset_ms] = paths
    if time.time() > boundaries_s[0]:
        raise RuntimeError("the first end had passed before all clips were requested")
    await sleep_until(boundaries_s[-1] + 2 * SEGMENT_DURATION_S + 1)
    for (boundary_s, offset_ms), paths in clips.items():
        texts = {kind: await fetch_document(cluster, path) for kind, path in paths.items()}
        if not all("#EXT-X-ENDLIST" in text for text in texts.values()):
            raise RuntimeError(f"{paths} has not ended")
        last_msns = {kind: max(parse_segment_dates(text)) for kind, text in texts.items()}
        cluster.counts["clips"] += 1
        if last_msns["video"] != last_msns["audio"]:
            cluster.add_violation(
                "end", f"end={offset_ms} ms after the boundary at {boundary_s} s: last segments {last_msns}"
            )


async def check_player(cluster, browser):
    await start_demo(cluster)
    dates = await fetch_segment_dates(cluster)
    # The demo's audio has the same offset from its video in every fourth segment.
    msn = max(range(4, 8), key=lambda msn: dates["audio"][msn][0] - dates["video"][msn][0])
    offset_s = dates["audio"][msn][0] - dates["video"][msn][0]
    boundary_s = dates["video"][msn][0]
    while boundary_s < time.time() + 10:
        boundary_s += 4 * SEGMENT_DURATION_S
    end_s = boundary_s + 0.1 + offset_s / 2 + IS_CONTROL
    url = f"{get_edge_url(cluster, 'edge-1')}/live/{STREAM}/master.m3u8?start={time.time() - 14:.3f}&end={end_s:.3f}"
    player = await browser.open_player("hls.js", url)
    await sleep_until(end_s + 16)
    deadline_s = time.time() + 20
    while not (state := await player.get_video_state())["ended"] and time.time() < deadline_s:
        await asyncio.sleep(0.5)
    log_event(f"audio begins {offset_s:.3f} s after video: {state}")
    if not state["ended"]:
        cluster.add_violation("freeze", f"hls.js is frozen at {state['currentTime']:.2f} of {state['duration']:.2f} s")


if __name__ == "__main__":
    if "--player" in sys.argv:
        run_player_case(check_player, edge_count=1)
    run_case(check_playlists, Cluster(shield_count=1, edge_count=1))
