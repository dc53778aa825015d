"""HLS players play only a part of a clip within which an encoder's restart has added a track.

Promise: a clip plays from its first frame, and a restart with another ladder keeps the stream and its window.
Trigger: that of archive_with_added_track_does_not_play.py, also with `--rendition`, but an edge serves the ended stream.
Expected: hls.js and Shaka each play at least 18 s of the clip's 20 s.
"""

import asyncio
import sys

from archive_with_added_track_does_not_play import run_encoder
from support.browser import Browser, get_edge_url
from support.cluster import run_command
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster) -> None:
    adds_rendition = "--rendition" in sys.argv and not IS_CONTROL
    await run_encoder(cluster, "a", [144], "eng")
    await run_encoder(cluster, "b", [144] + [180] * adds_rendition, "eng" if IS_CONTROL or adds_rendition else "spa")
    await run_command(cluster, "stream", "end", "final")
    async with Browser() as browser:
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8?start=0"
        players = [await browser.open_player(kind, url) for kind in ("hls.js", "shaka")]
        await asyncio.sleep(28)
        for player in players:
            ranges = await player.get_played_ranges()
            log_event(f"{player.kind} played {ranges}")
            if (played_s := sum(end - start for start, end in ranges)) < 18:
                cluster.add_violation("playback", f"{player.kind} played {played_s:.1f} s of 20 s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
