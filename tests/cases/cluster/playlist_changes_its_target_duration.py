"""An encoder restarts with longer segments and fragments, so both limits must rise.

Promise: HLS forbids a media playlist to change EXT-X-TARGETDURATION or PART-TARGET.
Expected: no URL answers with two values, the limits follow the encoder, and stock players keep playing.
"""

import asyncio
import collections
import re

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import get_time, log_event

SECOND_RUN_FRAME = 100_000
PLAYERS = [("hls.js", "master.m3u8"), ("shaka", "master.m3u8"), ("dash.js", "manifest.mpd")]


async def record_limits(cluster, limits: dict[str, set]) -> None:
    """Reloads each media playlist that a multivariant playlist has ever named, and follows no redirect."""
    while True:
        text = (await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8")).body.decode()
        for uri in {*limits, *re.findall(r"\w{16}/[^/\s]+/[^/\s]+\.m3u8", text)}:
            text = (await cluster.send_once(cluster.ports["edge-1"] + 1, f"/live/final/{uri}")).body.decode()
            if values := re.findall(r"(?:TARGETDURATION:|PART-TARGET=)([\d.]+)", text):
                limits[uri].add(tuple(map(float, values)))
        await asyncio.sleep(0.5)


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster)
    await wait_for_segment(cluster, 4)
    limits = collections.defaultdict(set)
    recorder = asyncio.create_task(record_limits(cluster, limits))
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/"
    players = [await browser.open_player(kind, url + manifest) for kind, manifest in PLAYERS]
    await asyncio.gather(*(player.require_playback() for player in players))
    start = get_time()
    encoder.terminate()
    await asyncio.sleep(0.3)
    start_encoder(cluster, first_frame_number=SECOND_RUN_FRAME, segment_s=4, fragment_s=1)
    await asyncio.sleep(30)
    recorder.cancel()
    for uri, values in limits.items():
        if len(values) > 1:
            cluster.add_violation("changed limit", f"{uri} had {sorted(values)}")
    if (highest := max(map(max, limits.values())))[0] != 4 or highest[1] < 1:
        cluster.add_violation("fixed limit", f"the highest limits are {highest}")
    for player in players:
        if not await player.wait_until_playing(6, SECOND_RUN_FRAME + 600):
            cluster.add_violation("playback", await player.describe(start))
        log_event(await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
