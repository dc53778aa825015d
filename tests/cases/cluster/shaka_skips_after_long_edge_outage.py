"""P2a: Shaka keeps its position through an edge's outage that is longer than the short playlist.

Trigger: the edge is cut off for 45 s. `--control` cuts it for 10 s.
Expected: Shaka plays again, and skips in total at most the 2 segments whose parts have left the playlist (V2).
"""

import asyncio
import itertools

from support.browser import FRAME_RATE, get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, get_time, log_event

MAX_SKIPPED_FRAME_COUNT = 130
# A step of up to this many frames beyond real time is the jitter of the samples.
JITTER_FRAME_COUNT = 12


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    player = await browser.open_player("shaka+config", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
    await player.require_playback()
    await asyncio.sleep(5)
    start = get_time()
    cluster.set_links(cluster.edges, cluster.shields, LINK_SILENT)
    await asyncio.sleep(10 if IS_CONTROL else 45)
    cluster.set_links(cluster.edges, cluster.shields)
    await asyncio.sleep(30)
    requests = (await player.get_observation(start + 3))["requests"]
    log_event(f"{[url.rpartition('/')[2] for _, url, status in requests if 'stream0' in url and status == 200][:12]}")
    log_event(description := await player.describe(start))
    samples = [sample for sample in (await player.get_observation(start))["samples"] if sample[1] is not None]
    steps = [
        (later[1] - earlier[1], FRAME_RATE * min(0.7, later[0] - earlier[0]))
        for earlier, later in itertools.pairwise(samples)
    ]
    skipped_count = sum(step for step, expected_step in steps if step > expected_step + JITTER_FRAME_COUNT)
    log_event(f"skipped frames: {skipped_count}")
    if skipped_count > MAX_SKIPPED_FRAME_COUNT or not await player.wait_until_playing(10):
        cluster.add_violation("gap", description)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
