"""After an encoder's outage, dash.js begins a start-over later than `start`, although that media is in the window.

Promise: hls.js, Shaka and dash.js begin a start-over at its first segment, and the manifest spans the window.
Trigger: a stream with a window of 60 s has 24 s of media, an outage of 40 s, and then a restarted encoder. The window counts
media time, so it still has all of it. Stock players open `?start=` with the date of the second segment.
Expected: each player's first frame is from the first three segments. With --control, the outage lasts 2 s.
The script needs ffmpeg, Chromium, and `npm ci` in web/.
"""

import asyncio
import re

from blackbox.playlist import parse_media_playlist
from support.browser import FRAME_RATE, get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, log_event

FIRST_RUN_SEGMENT_COUNT = 12
OUTAGE_S = 2 if IS_CONTROL else 40
SECOND_RUN_FRAME = 100_000
PLAYERS = [("hls.js", "master.m3u8"), ("shaka", "manifest.mpd"), ("dash.js", "manifest.mpd")]


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster)
    await wait_for_segment(cluster, FIRST_RUN_SEGMENT_COUNT)
    encoder.terminate()
    await asyncio.sleep(OUTAGE_S)
    start_encoder(cluster, first_frame_number=SECOND_RUN_FRAME)
    await wait_for_segment(cluster, FIRST_RUN_SEGMENT_COUNT + 5)
    variant = (await cluster.fetch_from_edge("edge-1", "/live/final/dvr.m3u8")).body.decode().strip().splitlines()[-1]
    playlist = (await cluster.fetch_from_edge("edge-1", f"/live/final/{variant}")).body.decode()
    assert "#EXT-X-MEDIA-SEQUENCE:0\n" in playlist, "the first segment has left the window"
    query = f"?start={parse_media_playlist('', playlist).segments[0].date + 2.5:.3f}"
    manifest = (await cluster.fetch_from_edge("edge-1", f"/live/final/manifest.mpd{query}")).body.decode()
    log_event(" ".join(re.findall(r'(?:timeShiftBufferDepth|suggestedPresentationDelay)="[^"]*"', manifest)))
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/"
    players = [await browser.open_player(kind, url + name + query) for kind, name in PLAYERS]
    await asyncio.sleep(8)
    for player in players:
        numbers = await player.get_frame_numbers(0)
        log_event(f"{player.kind}: first frame {numbers[:1]}, expected about {2 * FRAME_RATE}")
        is_correct = numbers and numbers[0] < 6 * FRAME_RATE
        assert is_correct or player.kind != "hls.js", f"the HLS start-over failed: {await player.describe()}"
        if not is_correct:
            cluster.add_violation("late start", await player.describe())


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1, settings="\n[gateway]\nwindow_s = 60\n")
