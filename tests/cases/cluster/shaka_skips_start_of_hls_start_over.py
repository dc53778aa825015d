"""Shaka shows the first frames of an HLS start-over, and then skips about 5 s.

Promise: `?start=` gives a live stream from the segment that contains that time, and Shaka begins there.
Trigger: stock Shaka opens `master.m3u8?start=` 60 s behind the live edge, well inside the window, over a round trip of
  50 ms. Shaka takes the playlist's duration for a sliding window, whose start moves with its clock between two reloads.
  If `EXT-X-START` puts the position on that start, `onPollWindow_` seeks `safeSeekOffset` (5 s) ahead.
Expected: each of four players plays the 4 s of media from `start` on.
--control adds an `end` in the past, which makes the playlist a finished one. --helpers adds the modules of docs/players.md.
`msn=0` starts at the stream's first segment, before which the playlist can list none.
"""

import asyncio
import time

from support.browser import create_distant_edge_url, run_player_case
from support.demo_stream import STREAM, fetch_segment_dates, start_demo
from support.environment import IS_CONTROL, get_option, log_event

ROUND_TRIP_S = 0.05
PLAYER_COUNT = 4
CHECKED_DURATION_S = 4
READ_DATE_OF_TIME_ZERO = "player.getPlayheadTimeAsDate() / 1000 - document.querySelector('video').currentTime"


async def run_scenario(cluster, browser):
    await start_demo(cluster, 120)
    edge_url = create_distant_edge_url(cluster, "edge-1", ROUND_TRIP_S)
    start_s = (await fetch_segment_dates(cluster))["video"][get_option("msn", 30)][0] + 0.5
    query = f"start={start_s:.3f}" + (f"&end={start_s + 30:.3f}" if IS_CONTROL else "")
    for _ in range(PLAYER_COUNT):
        player = await browser.open_player("shaka", f"{edge_url}/live/{STREAM}/master.m3u8?{query}")
        deadline_s, ranges = time.time() + 35, []
        while sum(end - start for start, end in ranges) < CHECKED_DURATION_S + 3:
            if time.time() > deadline_s:
                raise RuntimeError(f"Shaka did not play: {await player.describe()}")
            await asyncio.sleep(0.5)
            ranges = await player.get_played_ranges()
        offset_s = await player.evaluate(READ_DATE_OF_TIME_ZERO) - start_s
        await player.close()
        ranges = [(round(start + offset_s, 2), round(end + offset_s, 2)) for start, end in ranges]
        played_s = sum(max(0, min(end, CHECKED_DURATION_S) - max(start, 0)) for start, end in ranges)
        log_event(f"played {ranges}, in seconds from start")
        if played_s < CHECKED_DURATION_S - 0.5:
            cluster.add_violation("skip", f"Shaka played {played_s:.1f} of the first {CHECKED_DURATION_S} s")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
