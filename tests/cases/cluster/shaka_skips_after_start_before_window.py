"""Shaka shows a DASH start-over that begins at the oldest segment for up to 1.5 s, and then skips 5 to 10 s.

Promise: a `start` before the window begins at the next existing segment, and Shaka begins there too.
Trigger: `?start=0` on a stream whose window is full, as that of any stream that has run for two hours is. The first segment
  leaves the window before Shaka has played it, and Shaka then seeks 5 s (`safeSeekOffset`) into the window, once or twice.
Expected: once playback has begun, it skips no more than 1 s in 12 s.
--control starts 20 s after the oldest segment.
"""

import asyncio
import time

from support.browser import create_distant_edge_url, run_player_case
from support.demo_stream import STREAM, fetch_segment_dates, start_demo
from support.environment import IS_CONTROL, log_event

FILE_NAME = "manifest.mpd"
ROUND_TRIP_S = 0.1
PLAYER_COUNT = 3


async def run_scenario(cluster, browser):
    await start_demo(cluster, 120, ["--window=60"])
    edge_url = create_distant_edge_url(cluster, "edge-1", ROUND_TRIP_S)

    async def play_start_over(delay_s: float):
        await asyncio.sleep(delay_s)
        start_s = min((await fetch_segment_dates(cluster))["video"].values())[0] + 20 if IS_CONTROL else 0
        url = f"{edge_url}/live/{STREAM}/{FILE_NAME}?start={start_s:.3f}"
        player = await browser.open_player("shaka", url)
        deadline_s, ranges = time.time() + 60, []
        while sum(end - start for start, end in ranges) < 12:
            if time.time() > deadline_s:
                raise RuntimeError(f"Shaka did not play: {await player.describe()}")
            await asyncio.sleep(0.5)
            ranges = await player.get_played_ranges()
        ranges = [(start, end) for start, end in ranges if end - start > 0.05]
        relative_ranges = [(round(start - ranges[0][0], 1), round(end - ranges[0][0], 1)) for start, end in ranges]
        skipped_s = ranges[-1][1] - ranges[0][0] - sum(end - start for start, end in ranges)
        log_event(f"{FILE_NAME}: played {relative_ranges}")
        if skipped_s > 1:
            cluster.add_violation("skip", f"{FILE_NAME}: Shaka skipped {skipped_s:.1f} s")

    await asyncio.gather(*(play_start_over(index * 2 / PLAYER_COUNT) for index in range(PLAYER_COUNT)))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
