"""Video that resumes with a key frame after a pause loses the rest of that GOP, and players freeze on the key frame.

Trigger: the documented DASH output of ffmpeg gets no video from 20 s to 24 s, while the audio continues. ffmpeg gives the
next key frame the time 20 s and a duration of 4.03 s.
Expected: every frame that ffmpeg has encoded is published, and the player freezes for under twice the pause.
`b_frames` and `--forced` select B-frames, and key frames by time.
--control: no pause.
"""

import sys

from support.browser import EDGE_SETTINGS, FRAME_RATE, Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.lip_sync import NUMBERED_FRAME_FILTERS
from support.published import count_segment_samples, describe_segments, read_track
from support.runner import run_case

DURATION_S, PAUSE_S = 46, 0 if IS_CONTROL else get_option("pause_s", 4.0)
FIRST_MISSING_FRAME, MISSING_FRAME_COUNT = round(get_option("start_s", 20.0) * FRAME_RATE), round(PAUSE_S * FRAME_RATE)
VIDEO_OPTIONS = f"-bf {get_option('b_frames', 0)}" + " -force_key_frames expr:gte(t,n_forced*2)" * (
    "--forced" in sys.argv
)


async def run_scenario(cluster: GatewayCluster) -> None:
    source = (
        f"color=s=20x2:r={FRAME_RATE}:d={DURATION_S},{NUMBERED_FRAME_FILTERS}[out0];sine=r=48000:d={DURATION_S}[out1]"
    )
    selection = rf"select=lt(n\,{FIRST_MISSING_FRAME})+gte(n\,{FIRST_MISSING_FRAME + MISSING_FRAME_COUNT})"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source}".split()
    for track, options in (
        ("video", f"-map 0:v -vf {selection} -fps_mode vfr {FIXED_GOP} {VIDEO_OPTIONS}"),
        ("audio", "-map 0:a -c:a aac"),
    ):
        command += f"{options} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{track}/manifest.mpd")
    encoder = cluster.start_process("ffmpeg", command)
    await wait_for_segment(cluster, 3)
    async with Browser() as browser:
        player = await browser.open_player("hls.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
        await player.require_playback()
        start_time = get_time()
        await wait_for_exit(encoder)
        numbers = await player.get_frame_numbers(start_time)
        log_event(await player.describe(start_time))
    if (freeze_s := max(map(numbers.count, numbers)) / 10) > max(2.0, 2 * PAUSE_S):
        cluster.add_violation("frozen", f"one frame is shown for {freeze_s} s after a pause of {PAUSE_S} s")
    segments = await read_track(cluster, "video")
    log_event(f"{describe_segments(segments)}; gateway counters: {await cluster.get_gateway_counters()}")
    frame_count, expected_count = (
        sum(map(count_segment_samples, segments)),
        DURATION_S * FRAME_RATE - MISSING_FRAME_COUNT,
    )
    if frame_count < expected_count:
        cluster.add_violation("unpublished", f"{frame_count} of {expected_count} frames are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(settings=EDGE_SETTINGS))
