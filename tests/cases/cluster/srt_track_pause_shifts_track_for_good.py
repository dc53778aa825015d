"""After one track of an SRT feed has paused for over 10 s, the bridge moves it back by the pause's length for the rest of the connection.

The track then trails the others by that time, so it is published out of sync or replaced by gaps.
Promise: the bridge publishes the video and each audio track of its input, and a silent track rejoins when its media
returns.
Trigger: the audio PID of a valid transport stream has no packets from 6 s to 20 s. The video and all timestamps continue.
Expected: the audio after the pause is published beside the video of its own time, so both tracks end together.
--video: the video pauses instead.
--control: the pause lasts 8 s.
"""

import asyncio
import sys

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_segment_samples, describe_segments, end_stream, get_start_s, read_track
from support.runner import run_case

DURATION_S = 50
PAUSE_START_S, PAUSE_END_S = 6, 14 if IS_CONTROL else 20
PAUSED_TRACK, OTHER_TRACK = ("video", "audio") if "--video" in sys.argv else ("audio", "video")
SAMPLES_PER_S = {"video": 30, "audio": 48_000 / 1024}


async def run_scenario(cluster: GatewayCluster) -> None:
    selection = rf"select=not(between(t\,{PAUSE_START_S}\,{PAUSE_END_S - 0.01}))"
    pause = f"-vf {selection} -vsync vfr" if PAUSED_TRACK == "video" else f"-af a{selection}"
    options = f"-b:v 200k {pause} -muxrate 700k -max_interleave_delta 100000"
    await encode_source(cluster, "feed.ts", DURATION_S, options=options)
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    await bridge.relay_transport_stream("feed.ts", DURATION_S)
    await bridge.wait_for_log("has ended, and a gateway has all its media")
    await asyncio.sleep(2)
    await end_stream(cluster)
    ends_s, durations_s = {}, {}
    for track in (PAUSED_TRACK, OTHER_TRACK):
        segments = await read_track(cluster, track)
        log_event(f"{track}: {describe_segments(segments)}")
        segments = [segment for segment in segments if not segment.is_gap]
        durations_s[track] = sum(map(count_segment_samples, segments)) / SAMPLES_PER_S[track]
        ends_s[track] = get_start_s(segments[-1]) + count_segment_samples(segments[-1]) / SAMPLES_PER_S[track]
    if durations_s[OTHER_TRACK] < DURATION_S - 3:
        raise RuntimeError(f"only {durations_s[OTHER_TRACK]:.1f} s of {OTHER_TRACK} are published")
    sent_s = DURATION_S - (PAUSE_END_S - PAUSE_START_S)
    if durations_s[PAUSED_TRACK] < sent_s - 5 or abs(ends_s["video"] - ends_s["audio"]) > 1:
        cluster.add_violation(
            "shifted track",
            f"{durations_s[PAUSED_TRACK]:.1f} s of {sent_s} s of {PAUSED_TRACK} are published; its last sample has the "
            f"time {ends_s[PAUSED_TRACK]:.1f} s, and that of the {OTHER_TRACK} {ends_s[OTHER_TRACK]:.1f} s",
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
