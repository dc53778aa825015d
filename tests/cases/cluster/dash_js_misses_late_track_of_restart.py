"""A playing dash.js loads the only audio or video of a restarted encoder, however late that starts.

Usage: dash_js_misses_late_track_of_restart.py [audio|video] [--helpers] [--control]
Trigger: the encoder restarts, and sends that track only from its seventh segment on. With `--control`, from its first.
Expected: 8 s after the track's start, the player plays, and has requested segments of both tracks in the last 4 s.
The cause: `Stream.updateData` adds no media type to a period that the manifest has listed without it.
"""

import asyncio
import sys

from support.browser import Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event
from support.file_encoder import FileEncoder, encode_segments
from support.gateway import GatewayCluster
from support.runner import run_case

LATE_TRACK = "video" if "video" in sys.argv else "audio"
FIRST_RUN_SEGMENT_COUNT, LATE_SEGMENT_COUNT = 7, 0 if IS_CONTROL else 6


async def run_scenario(cluster) -> None:
    await encode_segments(cluster, FIRST_RUN_SEGMENT_COUNT + LATE_SEGMENT_COUNT)
    first, second = (FileEncoder(cluster, run_path=f"final/run={name}") for name in "ab")
    await first.send_file_inits()
    async with Browser() as browser:
        upload_task = asyncio.create_task(first.send_segments(range(FIRST_RUN_SEGMENT_COUNT)))
        await wait_for_segment(cluster, 2)
        player = await browser.open_player("dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd")
        await player.require_playback()
        await upload_task
        start = get_time()
        await second.send_file_inits()
        await second.send_segments(
            range(LATE_SEGMENT_COUNT + 5),
            is_omitted=lambda track, segment: track == LATE_TRACK and segment < LATE_SEGMENT_COUNT,
        )
        log_event(description := await player.describe(start))
        requests = (await player.get_observation(get_time() - 4))["requests"]
        missing = [track for track in second.tracks if not any(f"/{track}/s" in url for _, url, _ in requests)]
        if missing or not await player.is_playing():
            cluster.add_violation("missing track", f"no request for {missing}; {description}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
