"""Players play none or half of an ended stream's `dvr.m3u8`, if an encoder's restart has added a track.

Promise: an ended stream stays playable for its window, and a restart with another ladder keeps the stream and its window.
Trigger: that of clip_with_added_track_does_not_play.py, also with `--rendition`, but the URL has no `start`.
Expected: hls.js and Shaka each play at least 18 s of 20 s, and ffmpeg saves all 600 frames from `manifest.mpd`, or fails.
--control: the restart changes nothing. LIVETIER_WEB names web/ after `npm ci`, and CHROMIUM the browser.
"""

import asyncio
import sys

from archive_with_added_track_does_not_play import run_encoder
from ffmpeg_copies_part_of_dash_clip import copy_clip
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
    url = f"{get_edge_url(cluster, 'edge-1', False)}/live/final/manifest.mpd"
    status, frame_count = copy_clip(url, cluster.directory / "replay.mp4")
    log_event(f"ffmpeg: exit status {status}, {frame_count} of 600 frames")
    if status == 0 and frame_count != 600:
        cluster.add_violation("incomplete copy", f"ffmpeg saved {frame_count} of 600 frames")
    async with Browser() as browser:
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/dvr.m3u8"
        players = [await browser.open_player(kind, url) for kind in ("hls.js", "shaka")]
        await asyncio.sleep(28)
        for player in players:
            ranges = await player.get_played_ranges()
            log_event(f"{player.kind} played {ranges}")
            if (played_s := sum(end - start for start, end in ranges)) < 18:
                cluster.add_violation("playback", f"{player.kind} played {played_s:.1f} s of 20 s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
