"""An encoder restarts, and one of its tracks starts later than the other: Shaka loses lip sync, and dash.js freezes.

Usage: restart_with_late_track_breaks_players.py [shaka|dash.js|hls.js] [video|audio] [DELAY_SECONDS] [--control]
Trigger: the documented ffmpeg command restarts, and its video starts 0.8 s after its audio (1.2 s for dash.js), as with
`-c copy` of a source that is joined between two key frames.
Expected: 20 s later the player plays, and its audio and video buffers have timestamp offsets within 0.4 s.
--control: both tracks start together.
"""

import asyncio
import shlex
import subprocess
import sys

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import HOST, IS_CONTROL, create_run_path, get_time, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP

ARGUMENTS = dict(enumerate(argument for argument in sys.argv[1:] if not argument.startswith("--")))
PLAYER, LATE_KIND = ARGUMENTS.get(0, "shaka"), ARGUMENTS.get(1, "video")
DELAY_S = 0.0 if IS_CONTROL else float(ARGUMENTS.get(2, 1.2 if PLAYER == "dash.js" else 0.8))
FIRST_FRAME_NUMBER = 100_000
RECORD_BUFFERS = """window.buffers = new Set(); const append = SourceBuffer.prototype.appendBuffer;
SourceBuffer.prototype.appendBuffer = function (data) { buffers.add(this); return append.call(this, data); }; 0"""


def start_encoder(cluster, first_frame_number: int, delay_s: float) -> subprocess.Popen:
    video_delay_s, audio_delay_s = (delay_s, 0) if LATE_KIND == "video" else (0, delay_s)
    bars = f"geq=lum='255*mod(floor((N+{first_frame_number})/pow(2,X)),2)':cb=128:cr=128"
    command = (
        f"""ffmpeg -nostdin -v fatal -re -f lavfi -i "color=s=20x2:r=30,{bars},scale=160:90:flags=neighbor,"""
        f"""select='gte(t,{video_delay_s})'[out0];sine=r=48000,aselect='gte(t,{audio_delay_s})'[out1]" """
        f"{FIXED_GOP} -vsync passthrough -c:a aac {DASH_MUXER} "
        f"""-http_opts "headers='Authorization: Bearer {cluster.tokens["ingest"]}'" """
        f"http://{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/{create_run_path('final')}/manifest.mpd"
    )
    cluster.helper_processes.append(process := subprocess.Popen(shlex.split(command)))
    return process


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, 0, 0)
    await wait_for_segment(cluster, 3)
    file_name = "manifest.mpd" if PLAYER == "dash.js" else "master.m3u8"
    player = await browser.open_player(PLAYER, f"{get_edge_url(cluster, 'edge-1')}/live/final/{file_name}")
    await player.require_playback()
    await player.evaluate(RECORD_BUFFERS)
    await wait_for_segment(cluster, 7)
    await asyncio.sleep(0.8)
    start = get_time()
    encoder.kill()
    start_encoder(cluster, FIRST_FRAME_NUMBER, DELAY_S)
    for _ in range(2):
        await asyncio.sleep(10)
        offsets_s = await player.evaluate("[...buffers].slice(-2).map((buffer) => buffer.timestampOffset)")
        log_event(f"timestampOffset of the source buffers: {offsets_s}")
    log_event(await player.describe(start))
    if PLAYER != "dash.js" and max(offsets_s) - min(offsets_s) > 0.4:
        cluster.add_violation("lip sync", f"audio and video are {max(offsets_s) - min(offsets_s):.2f} s apart")
    if not await player.wait_until_playing(15, FIRST_FRAME_NUMBER):
        cluster.add_violation("freeze", await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
