"""dash.js continues when the encoder does.

Usage: dash_js_freeze_doubles_after_encoder_outage.py [OUTAGE_SECONDS, default 45] [--control]
Trigger: the documented ffmpeg command is killed, and started again after the outage. `--control` has an outage of 1 s.
Expected: dash.js shows the new encoder's frames at most 10 s after hls.js does.
The bug: dash.js waits out the hole between the periods in real time, so it stays frozen for about as long again.
"""

import asyncio
import sys

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event

OUTAGE_S = next((float(argument) for argument in sys.argv[1:] if not argument.startswith("--")), 45.0)
FIRST_FRAME_NUMBER = 100_000


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    base_url = f"{get_edge_url(cluster, 'edge-1')}/live/final"
    dash = await browser.open_player("dash.js", f"{base_url}/manifest.mpd")
    reference = await browser.open_player("hls.js", f"{base_url}/master.m3u8")
    await asyncio.gather(dash.require_playback(), reference.require_playback())
    start = get_time()
    encoder.kill()
    await asyncio.sleep(1 if IS_CONTROL else OUTAGE_S)
    start_encoder(cluster, first_frame_number=FIRST_FRAME_NUMBER, heights=(90,))
    if not await reference.wait_until_playing(20, FIRST_FRAME_NUMBER):
        log_event("hls.js did not resume within 20 s")
    is_late = not await dash.wait_until_playing(10, FIRST_FRAME_NUMBER)
    await dash.wait_until_playing(OUTAGE_S, FIRST_FRAME_NUMBER)
    requests = (await dash.get_observation(start))["requests"]
    log_event(f"clock requests at {[at_time for at_time, url, _ in requests if url.endswith('/time')]}")
    log_event(await reference.describe(start))
    log_event(await dash.describe(start))
    if is_late:
        cluster.add_violation("freeze", await dash.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario)
