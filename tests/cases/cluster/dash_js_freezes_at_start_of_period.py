"""dash.js never begins a start-over from the first segment of a stream or of a run.

Trigger: dash.js opens `manifest.mpd?start=0`. With --restart, the start lies in the outage before a second run.
Expected: it plays at normal speed, from under 1 s after that start. --control: the start is in a later segment.
"""

import asyncio
import sys
import time

from support.browser import FRAME_RATE, get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, log_event


async def run_scenario(cluster, browser) -> None:
    start_s = 0
    if "--restart" in sys.argv:
        encoder = start_encoder(cluster, first_frame_number=100_000, heights=(90,))
        await wait_for_segment(cluster, 2)
        encoder.terminate()
        await asyncio.sleep(4)
        start_s = time.time() - 1
    start_encoder(cluster, heights=(90,))
    if IS_CONTROL:
        start_s = time.time() + 4
    await asyncio.sleep(20)
    player = await browser.open_player(
        "dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd?start={start_s}"
    )
    await asyncio.sleep(12)
    numbers = await player.get_frame_numbers(0)
    log_event(description := f"frames {numbers[:1]} to {numbers[-1:]}; {await player.describe()}")
    frame_count = numbers[-1] - numbers[0] if numbers else 0
    if not 8 * FRAME_RATE < frame_count < 13 * FRAME_RATE or (numbers[0] > FRAME_RATE and not IS_CONTROL):
        cluster.add_violation("start", description)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
