"""Shaka never ends a DASH clip with a future `end`, if it has loaded the last segment before the manifest turns static.

Promise: a clip with a future `end` stops with the segment that reaches it. docs/start-over.md tells users of Shaka to
play clips from `manifest.mpd`, because it ends them.
Trigger: a viewer within about 10 s of the live edge, and a last segment whose audio ends a few milliseconds after its video,
  as three of four AAC segments do. `mediaPresentationDuration` is the end of the audio. Shaka ends a track only within 1 us
  of that time, and it compares the end with which the video segment was listed when it loaded it.
Expected: the video element ends.
--control selects a last segment whose audio and video end together.
"""

import asyncio
import time

from support.browser import get_edge_url, run_player_case
from support.demo_stream import SEGMENT_DURATION_S, STREAM, fetch_segment_dates, sleep_until, start_demo
from support.environment import IS_CONTROL, log_event

# The demo's audio has the same offset from its video in every fourth segment.
CYCLE_LENGTH = 4
# The audio of segment 31 ends with its video, and that of segment 30 ends 16 ms later.
LAST_MSN = 31 if IS_CONTROL else 30


async def run_scenario(cluster, browser):
    await start_demo(cluster, 40)
    dates = await fetch_segment_dates(cluster)
    excess_s = dates["audio"][LAST_MSN % CYCLE_LENGTH][1] - dates["video"][LAST_MSN % CYCLE_LENGTH][1]
    if (excess_s > 0.002) == IS_CONTROL:
        raise RuntimeError(f"the audio of segment {LAST_MSN} ends {excess_s:.3f} s after its video")
    end_s = dates["video"][0][1] + LAST_MSN * SEGMENT_DURATION_S - 0.05
    query = f"?start={max(dates['video'].values())[0] + 1:.3f}&end={end_s:.3f}"
    player = await browser.open_player("shaka", f"{get_edge_url(cluster, 'edge-1')}/live/{STREAM}/manifest.mpd{query}")
    await sleep_until(end_s)
    deadline_s = time.time() + 25
    while not (state := await player.get_video_state())["ended"] and time.time() < deadline_s:
        await asyncio.sleep(0.5)
    log_event(
        f"audio outlasts video by {excess_s:.3f} s; position {state['currentTime'] - end_s:+.3f} s from end: {state}"
    )
    if state["currentTime"] < end_s - 1:
        raise RuntimeError(f"Shaka did not reach the last second: {await player.describe()}")
    if not state["ended"]:
        cluster.add_violation("end", "Shaka still buffers 25 s after the end")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
