"""Shaka plays again when the only audio track rejoins.

Usage: shaka_freezes_after_long_audio_gap.py [ABSENT_SECONDS] [shaka|hls.js|dash.js] [--control]
Trigger: the audio is absent for 8 s, while the video continues. With `--control`, it is not absent.
Expected: the player plays 8 s after the audio's return.
The bugs: Shaka keeps the hint after the gaps as a segment, and waits for its end. After over 10 s, it has no range with
both tracks to jump to, because it buffers only that much video.
"""

import asyncio
import sys

from support.browser import Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event
from support.file_encoder import FileEncoder, encode_segments
from support.gateway import GatewayCluster
from support.runner import run_case

ARGUMENTS = dict(enumerate(argument for argument in sys.argv[1:] if not argument.startswith("--")))
ABSENT_S, PLAYER = 0 if IS_CONTROL else int(ARGUMENTS.get(0, 8)), ARGUMENTS.get(1, "shaka")
FILE_NAME = "manifest.mpd" if PLAYER == "dash.js" else "master.m3u8"
MISSING_SEGMENTS = range(10, 10 + ABSENT_S // 2)
SEGMENT_COUNT = MISSING_SEGMENTS.stop + 4


async def run_scenario(cluster) -> None:
    await encode_segments(cluster, SEGMENT_COUNT)
    encoder = FileEncoder(cluster)
    await encoder.send_file_inits()
    async with Browser() as browser:
        upload_task = asyncio.create_task(
            encoder.send_segments(
                range(SEGMENT_COUNT), is_omitted=lambda track, segment: track == "audio" and segment in MISSING_SEGMENTS
            )
        )
        await wait_for_segment(cluster, 3)
        player = await browser.open_player(PLAYER, f"{get_edge_url(cluster, 'edge-1')}/live/final/{FILE_NAME}")
        await player.require_playback()
        start = get_time()
        await upload_task
        log_event(description := await player.describe(start))
        if not await player.is_playing(60 * MISSING_SEGMENTS.stop):
            cluster.add_violation("freeze", description)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
