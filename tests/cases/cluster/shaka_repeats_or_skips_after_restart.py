"""After a plain restart of the encoder, Shaka shows the first part twice, or skips the rest of the first segment.

Promise: P2a.
Trigger: the documented ffmpeg command restarts 6 times.
Expected: within one encoder run, frame numbers neither fall nor jump by over 1 s.
--control: no restart.
"""

import asyncio
import itertools

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event

FRAMES_PER_RUN = 100_000


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 4)
    player = await browser.open_player("shaka", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
    await player.require_playback()
    await asyncio.sleep(4)
    start = get_time()
    for index in range(1, 7):
        if not IS_CONTROL:
            encoder.terminate()
            await asyncio.sleep(0.3)
            encoder = start_encoder(cluster, first_frame_number=index * FRAMES_PER_RUN, heights=(90,))
        await asyncio.sleep(7.8 + 0.37 * index)
    observation = await player.get_observation(start)
    names = [
        url.rpartition("/")[2] for _, url, status in observation["requests"] if "stream0/p" in url and status == 200
    ]
    log_event(f"video parts that were loaded twice: {sorted({name for name in names if names.count(name) > 1})}")
    samples = [(at_time, number) for at_time, number, _ in observation["samples"] if number is not None]
    for (_, previous), (at_time, number) in itertools.pairwise(samples):
        if previous // FRAMES_PER_RUN == number // FRAMES_PER_RUN and not 0 <= number - previous <= 30:
            cluster.add_violation("continuity", f"at {at_time:.1f} s, frame {previous} was followed by frame {number}")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
