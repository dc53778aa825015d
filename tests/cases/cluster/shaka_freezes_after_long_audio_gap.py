"""PB-21, EN-5: Shaka plays again when the only audio track rejoins.

Usage: shaka_freezes_after_long_audio_gap.py [ABSENT_SECONDS] [shaka|hls.js|dash.js] [--control]
Trigger: the audio is absent for 8 s, while the video continues. With `--control`, it is not absent.
Expected: the player plays 8 s after the audio's return.
The bugs: Shaka keeps the hint after the gaps as a segment, and waits for its end. After over 10 s, it has no range with
both tracks to jump to, because it buffers only that much video.
"""

import asyncio
import subprocess
import sys

from audit_support import get_time, log_event
from gateway_support import IS_CONTROL, ScriptedEncoder, run_case
from players_support import Browser, get_edge_url, wait_for_segment

ARGUMENTS = dict(enumerate(argument for argument in sys.argv[1:] if not argument.startswith("--")))
ABSENT_S, PLAYER = 0 if IS_CONTROL else int(ARGUMENTS.get(0, 8)), ARGUMENTS.get(1, "shaka")
FILE_NAME = "manifest.mpd" if PLAYER == "dash.js" else "master.m3u8"
MISSING_SEGMENTS = range(10, 10 + ABSENT_S // 2)
SEGMENT_COUNT = MISSING_SEGMENTS.stop + 4
SOURCE = (
    "color=s=20x2:r=30,geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=160:90:flags=neighbor[out0];"
    "sine=r=48000[out1]"
)
OUTPUT_OPTIONS = (
    f"-t {2 * SEGMENT_COUNT + 2} -c:v libx264 -preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -c:a aac -f dash"
    " -streaming 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0"
    " -format_options movflags=+cmaf"
)


class FileEncoder(ScriptedEncoder):
    """Sends the files that ffmpeg has written to the cluster's directory."""

    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        data = (self.cluster.directory / f"chunk-stream{self.tracks.index(track)}-{segment + 1:05}.m4s").read_bytes()
        fragments, start, offset = [], 0, 0
        while offset < len(data):
            kind = data[offset + 4 : offset + 8]
            offset += int.from_bytes(data[offset : offset + 4])
            if kind == b"mdat":
                fragments.append(data[start:offset])
                start = offset
        return fragments


async def run_scenario(cluster) -> None:
    command = ["ffmpeg", "-nostdin", "-v", "error", "-f", "lavfi", "-i", SOURCE, *OUTPUT_OPTIONS.split(), "source.mpd"]
    await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, check=True)
    encoder = FileEncoder(cluster)
    for index, track in enumerate(encoder.tracks):
        init = (cluster.directory / f"init-stream{index}.m4s").read_bytes()
        assert (await cluster.upload_file("final", f"{track}/init.mp4", init)).is_success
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
    run_case(run_scenario)
