"""Stock players must play through a takeover from an encoder whose audio has outlasted its video.

Usage: takeover_leaves_hole_in_video.py [--control] [--helpers] [PLAYER...]
PLAYER is hls.js, shaka, shaka-dash or dash.js
Promise: docs/sources.md ("Dates").
Trigger: each run stops with 0.2 s more audio than video, and the next key frame of its standby is at the end of that audio.
dash.js gets each period's first video 1.5 s after its audio, so it passes the hole before it can detect it.
Expected: each player shows the frames of every run.
--control: the audio of each run stops with its video.
"""

import asyncio
import sys
import time

from locked_switch_breaks_players import PLAYERS, list_fragments, send_track
from support.browser import FRAME_RATE, get_edge_url, run_player_case, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event
from support.ffmpeg import H264_OPTIONS, encode_track

RUN_COUNT = 4
RUN_DURATION_S = 20
VIDEO_END_S = 17.34
AUDIO_END_S = VIDEO_END_S + (0 if IS_CONTROL else 0.2)
# A standby has a key frame 4 s after its start.
START_INTERVAL_S = VIDEO_END_S + 0.21 - 4
FRAMES_PER_RUN = 1000
DELAY_FIRST_VIDEO_SEGMENT = """player.addRequestInterceptor(async (request) => {
  const { mediaType, type, index } = request.customData.request;
  if (mediaType === "video" && type === "MediaSegment" && index === 0) await new Promise((resolve) => setTimeout(resolve, 1500));
  return request;
})"""


def encode_run(index: int) -> list[tuple[str, bytes, list]]:
    bars = f"geq=lum='255*mod(floor((N+{index * FRAMES_PER_RUN})/pow(2,X)),2)':cb=128:cr=128"
    video = f"-f lavfi -i color=s=20x2:r={FRAME_RATE},{bars},scale=160:90:flags=neighbor {H264_OPTIONS} -g 60 -b:v 100k"
    audio = f"-f lavfi -i sine=f={440 + 100 * index}:r=48000 -c:a aac"
    tracks = []
    for name, options, fragment_us, end_s in (
        ("video", video, 333_000, VIDEO_END_S),
        ("audio", audio, 120_000, AUDIO_END_S),
    ):
        init, fragments = encode_track(options, RUN_DURATION_S, fragment_us)
        tracks.append((name, init, [item for item in list_fragments(init, fragments) if item.end_s <= end_s]))
    return tracks


async def run_scenario(cluster, browser) -> None:
    runs = await asyncio.gather(*(asyncio.to_thread(encode_run, index) for index in range(RUN_COUNT)))
    first_start_s = time.time()
    uploads = asyncio.gather(
        *(
            send_track(cluster, f"run=run{index}/{name}.mp4", init, fragments, first_start_s + index * START_INTERVAL_S)
            for index, tracks in enumerate(runs)
            for name, init, fragments in tracks
        )
    )
    await wait_for_segment(cluster, 3)
    players = {}
    for name in [argument for argument in sys.argv[1:] if argument in PLAYERS] or PLAYERS:
        kind, manifest = PLAYERS[name]
        players[name] = await browser.open_player(kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/{manifest}")
    await asyncio.gather(*(player.require_playback() for player in players.values()))
    if "dash.js" in players:
        await players["dash.js"].evaluate(DELAY_FIRST_VIDEO_SEGMENT)
    start = get_time()
    await uploads
    for name, player in players.items():
        log_event(f"{name}: {await player.describe(start)}")
        numbers = set(await player.get_frame_numbers(start))
        for index in range(1, RUN_COUNT):
            if (frame_count := sum(number // FRAMES_PER_RUN == index for number in numbers)) < 10:
                cluster.add_violation(
                    "freeze", f"{name}: {frame_count} sampled frames of run {index}, expected 10 or more"
                )


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
