"""Shaka dates the frames of a live DASH stream 70 years early.

Promise: unmodified Shaka plays `manifest.mpd`, whose `ProducerReferenceTime` states the date of the media
(docs/playback-api.md).
Trigger: any live `manifest.mpd`. Its `ProducerReferenceTime` has an ISO 8601 `wallClockTime` but no `UTCTiming` child. Shaka
  then parses it as an NTP timestamp, and gets 0, which is the year 1900.
Expected: `getPlayheadTimeAsDate()` is at most 60 s before the wall clock.
--control plays `master.m3u8`.
"""

import asyncio
import time

from support.browser import get_edge_url, run_player_case
from support.demo_stream import STREAM, start_demo
from support.environment import IS_CONTROL, log_event


async def run_scenario(cluster, browser):
    await start_demo(cluster)
    file_name = "master.m3u8" if IS_CONTROL else "manifest.mpd"
    player = await browser.open_player("shaka", f"{get_edge_url(cluster, 'edge-1')}/live/{STREAM}/{file_name}")
    deadline_s = time.time() + 40
    while not await player.evaluate("document.querySelector('video').played.length"):
        if time.time() > deadline_s:
            raise RuntimeError(f"Shaka did not start: {await player.describe()}")
        await asyncio.sleep(0.5)
    date, latency_s = await player.evaluate(
        "((date) => [date.toISOString(), (Date.now() - date) / 1000])(player.getPlayheadTimeAsDate())"
    )
    log_event(f"{file_name}: date={date} latency_s={latency_s:.1f}")
    if not -1 < latency_s < 60:
        cluster.add_violation("date", f"the displayed frame has the date {date}")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
