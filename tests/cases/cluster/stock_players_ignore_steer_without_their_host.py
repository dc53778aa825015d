"""Stock players follow `livetier steer` after the edge that they poll has failed.

Trigger: the players use edge-1 of provider a and poll edge-2, which is killed. Provider a's weight then becomes 0.
`--control` leaves edge-2 running.
Expected: within 15 s, every player loads its media from provider b, which still has edge-4.
The bug: they repeat the failed steering URL for ever.
"""

import asyncio
import collections
import re

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import run_command
from support.environment import IS_CONTROL, get_time, log_event

DOCUMENTS = {"hls.js": "master.m3u8", "shaka": "master.m3u8", "dash.js": "manifest.mpd"}


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster, heights=(90,))
    await run_command(cluster, "steer", "--weights", "a=1000,b=1")
    for edge in ("edge-3", "edge-4"):
        await run_command(cluster, "drain", edge)
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final"
    players = [await browser.open_player(kind, f"{url}/{name}?steering=true") for kind, name in DOCUMENTS.items()]
    await asyncio.gather(*(player.require_playback() for player in players))
    if not IS_CONTROL:
        cluster.kill_node("edge-2")
    start = get_time()
    await run_command(cluster, "drain", "edge-4", "--undo")
    await asyncio.sleep(5)
    await run_command(cluster, "steer", "--weights", "a=0,b=100")
    await asyncio.sleep(15)
    for player in players:
        requests = (await player.get_observation(start))["requests"]
        polls = collections.Counter(
            (re.search(r"edge-\d", url)[0], status) for _, url, status in requests if "steering.json" in url
        )
        media_urls = [url for _, url, _ in requests if ".m4s" in url]
        log_event(f"{await player.describe(start)}; steering polls: {dict(polls)}")
        if not media_urls:
            cluster.add_violation("freeze", f"{player.kind} has requested no media since the kill: {requests[:12]}")
        elif "edge-1" in media_urls[-1]:
            cluster.add_violation("steering", f"{player.kind} still uses provider a, 15 s after its weight became 0")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=4)
