"""dash.js plays a DASH start-over at down to half speed.

Promise: `?start=` gives a live stream from that time, which unmodified dash.js plays.
Trigger: `manifest.mpd?start=`. Its `suggestedPresentationDelay` exceeds the age of the start by two segments or more, and it
  has no `ServiceDescription`. dash.js then approaches that latency with its default playback rates, from 0.5 to 1.5.
Expected: each player's `playbackRate` stays within 0.9 to 1.15 for 15 s, as that of a live viewer does.
Argument: the age of the start in seconds (default 60). --control plays the live manifest.
"""

import asyncio
import sys
import time

from support.browser import get_edge_url, run_player_case
from support.demo_stream import STREAM, start_demo
from support.environment import IS_CONTROL, log_event

AGE_S = float(next((argument for argument in sys.argv[1:] if not argument.startswith("-")), 60))
PLAYER_COUNT = 3
SAMPLE_COUNT = 15
READ_RATES = """((video) => video.getVideoPlaybackQuality().totalVideoFrames > 8 &&
  [video.playbackRate, player.getCurrentLiveLatency(), player.getTargetLiveDelay()])(document.querySelector("video"))"""


async def run_scenario(cluster, browser):
    await start_demo(cluster, 120)

    async def play_start_over(delay_s: float):
        await asyncio.sleep(delay_s)
        query = "" if IS_CONTROL else f"?start={time.time() - AGE_S:.3f}"
        player = await browser.open_player(
            "dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/{STREAM}/manifest.mpd{query}"
        )
        deadline_s, samples = time.time() + 60, []
        while len(samples) < SAMPLE_COUNT:
            if time.time() > deadline_s:
                raise RuntimeError(f"dash.js did not play: {await player.describe()}")
            await asyncio.sleep(1)
            samples += filter(None, [await player.evaluate(READ_RATES)])
        rates = [round(rate, 2) for rate, _, _ in samples]
        log_event(f"rates {rates}; latency and target {samples[0][1:]} -> {samples[-1][1:]}")
        if not all(0.9 <= rate <= 1.15 for rate in rates):
            cluster.add_violation("rate", f"playbackRate was {min(rates)} to {max(rates)}")

    await asyncio.gather(*(play_start_over(index * 2 / PLAYER_COUNT) for index in range(PLAYER_COUNT)))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
