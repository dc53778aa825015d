"""dash.js freezes for good when a segment that the manifest predicted becomes a gap.

Promise: P3a.
Trigger: the documented ffmpeg command exits after 16 s, with one audio frame in a new segment, and starts again 4 s later.
Expected: dash.js plays the new run 20 s later.
--control: it exits after 15 s, so both tracks end in the same segment.
"""

import asyncio
import shlex
import subprocess

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import HOST, IS_CONTROL, create_run_path, get_time, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, wait_for_exit

FIRST_FRAME_NUMBER = 100_000


def start_encoder(cluster, first_frame_number: int, duration_s: float) -> subprocess.Popen:
    bars = f"geq=lum='255*mod(floor((N+{first_frame_number})/pow(2,X)),2)':cb=128:cr=128"
    command = (
        f'ffmpeg -nostdin -v fatal -re -f lavfi -i "color=s=20x2:r=30,{bars},scale=160:90:flags=neighbor[out0];'
        f'sine=r=48000[out1]" -t {duration_s} {FIXED_GOP} -c:a aac {DASH_MUXER} '
        f"""-http_opts "headers='Authorization: Bearer {cluster.tokens["ingest"]}'" """
        f"http://{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/{create_run_path('final')}/manifest.mpd"
    )
    cluster.helper_processes.append(process := subprocess.Popen(shlex.split(command)))
    return process


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, 0, 15 if IS_CONTROL else 16)
    await wait_for_segment(cluster, 2)
    player = await browser.open_player("dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd")
    await player.require_playback()
    await wait_for_exit(encoder)
    start = get_time()
    await asyncio.sleep(4)
    start_encoder(cluster, FIRST_FRAME_NUMBER, 100)
    await asyncio.sleep(20)
    is_playing = await player.wait_until_playing(20, FIRST_FRAME_NUMBER)
    requests = (await player.get_observation(start))["requests"]
    log_event(
        f"video requests: {[(url.rpartition('/')[2], status) for _, url, status in requests if 'stream0' in url]}"
    )
    log_event(await player.describe(start))
    if not is_playing:
        cluster.add_violation("freeze", "dash.js does not play 40 s after the encoder's restart")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
