"""hls.js with the loader, and dash.js, keep their position through an edge's outage.

Trigger: both edges are cut off for 12 s, just after the first part of a video segment. `--control` cuts after the fourth.
Expected: no player skips frames.
The bug: dash.js, and sometimes hls.js, skips the other five parts of that segment, although the edge has them.
"""

import asyncio
import itertools
import json

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, get_time, log_event


async def wait_for_next_part(cluster, part: int) -> None:
    while json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["tracks"][0]["next_part"] != part:
        await asyncio.sleep(0.03)


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    base_url = f"{get_edge_url(cluster, 'edge-1')}/live/final"
    players = [
        await browser.open_player("dash.js", f"{base_url}/manifest.mpd"),
        await browser.open_player("hls.js+loader", f"{base_url}/master.m3u8?steering=true"),
    ]
    await asyncio.gather(*(player.require_playback() for player in players))
    await asyncio.sleep(5)
    for part in (3, 4) if IS_CONTROL else (0, 1):
        await wait_for_next_part(cluster, part)
    await asyncio.sleep(0.1)
    start = get_time()
    cluster.set_links(cluster.edges, cluster.shields, LINK_SILENT)
    await asyncio.sleep(12)
    cluster.set_links(cluster.edges, cluster.shields)
    await asyncio.sleep(10)
    for player in players:
        description = await player.describe(start)
        log_event(description)
        if any(later - earlier > 40 for earlier, later in itertools.pairwise(await player.get_frame_numbers(start))):
            cluster.add_violation("gap", description)


if __name__ == "__main__":
    run_player_case(run_scenario)
