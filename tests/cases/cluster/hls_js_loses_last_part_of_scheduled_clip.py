"""hls.js near the live edge never loads the last part of a clip with a future `end`.

Promise: a clip with a future `end` stops with the segment that reaches it, and unmodified hls.js, the loader and the
player page play it.
Trigger: a viewer within about 8 s of the live edge, where hls.js loads parts. The last part and EXT-X-ENDLIST arrive in the
  same playlist. `getFragmentAtPosition` then takes the partly loaded last segment for a loaded one.
Expected: the video element ends, at most 0.1 s before the end of the clip's last video segment.
Arguments: the player, which is hls.js (freezes 0.35 s before the end, and never ends), hls.js+loader or page (both end
  0.3 s or more early). --control starts 16 s behind the live edge, where hls.js loads whole segments.
"""

import asyncio
import sys
import time

from support.browser import get_edge_url, run_player_case
from support.demo_stream import (
    SEGMENT_DURATION_S,
    STREAM,
    fetch_document,
    fetch_playlist_paths,
    fetch_segment_dates,
    parse_segment_dates,
    sleep_until,
    start_demo,
)
from support.environment import IS_CONTROL, log_event

KIND = next((argument for argument in sys.argv[1:] if not argument.startswith("-")), "hls.js")
TOLERANCE_S = 0.1
# A slow start leaves the viewer further behind than the trigger needs.
SEEK_TO_LIVE_EDGE = """(async () => {
  const video = document.querySelector("video");
  while (!video.played.length) await new Promise((resolve) => setTimeout(resolve, 50));
  await new Promise((resolve) => setTimeout(resolve, 2000));
  video.currentTime = Math.max(video.currentTime, video.buffered.end(video.buffered.length - 1) - 3);
})()"""


async def run_scenario(cluster, browser):
    await start_demo(cluster)
    newest_end_s = max((await fetch_segment_dates(cluster))["video"].values())[1]
    start_s = newest_end_s - (15 if IS_CONTROL else 1)
    # Late in a segment, where audio and video end with the same one and the last part precedes `end`.
    end_s = newest_end_s + 10 * SEGMENT_DURATION_S - 0.05
    query = f"start={start_s:.3f}&end={end_s:.3f}"
    path = f"/player?stream={STREAM}&{query}" if KIND == "page" else f"/live/{STREAM}/master.m3u8?{query}"
    player = await browser.open_player(KIND, get_edge_url(cluster, "edge-1") + path)
    if not IS_CONTROL:
        await player.evaluate(SEEK_TO_LIVE_EDGE)
    playlist_path = (await fetch_playlist_paths(cluster, f"master.m3u8?{query}"))["video"]
    await sleep_until(end_s)
    deadline_s = time.time() + 20 + 16 * IS_CONTROL
    while not (state := await player.get_video_state())["ended"] and time.time() < deadline_s:
        await asyncio.sleep(0.5)
    dates = parse_segment_dates(await fetch_document(cluster, playlist_path))
    duration_s = max(dates.values())[1] - min(dates.values())[0]
    log_event(f"{KIND}: {state}, clip of {duration_s:.3f} s")
    if state["currentTime"] < duration_s - SEGMENT_DURATION_S - TOLERANCE_S:
        raise RuntimeError(f"{KIND} did not reach the last segment")
    if not state["ended"]:
        cluster.add_violation("freeze", f"{KIND} is frozen at {state['currentTime']:.2f} of {duration_s:.2f} s")
    elif state["currentTime"] < duration_s - TOLERANCE_S:
        cluster.add_violation("skip", f"{KIND} ended at {state['currentTime']:.2f} of {duration_s:.2f} s")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
