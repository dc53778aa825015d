"""The second ffmpeg command of docs/encoders.md, with one long request for each track, shifts the sound for the whole run.

Trigger: no fault. The source's audio begins 1.5 s after its video. A transport stream that is copied from between two key
frames has the opposite shift. The muxer's options are read from docs/encoders.md (`manual=PATH`).
Expected: the first audio sample is published 1.5 s after the first video frame.
--control: the options also have `+frag_discont` and `-avoid_negative_ts disabled`, as the first command's do.
"""

import asyncio
import re
from pathlib import Path

from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import FIXED_GOP, wait_for_exit
from support.gateway import GatewayCluster
from support.published import end_stream, get_start_s, read_track
from support.runner import run_case

AUDIO_DELAY_S = 1.5


async def run_scenario(cluster: GatewayCluster) -> None:
    manual = Path(get_option("manual", "docs/encoders.md")).read_text()
    muxer, flags = re.search(r'(?m)^MUXER="([^"]*)"', manual)[1], re.search(r"(?m)^FLAGS=(\S+)", manual)[1]
    if IS_CONTROL:
        muxer, flags = f"{muxer} -avoid_negative_ts disabled", f"{flags}+frag_discont"
    url = f"http://encoder:{cluster.tokens['ingest']}@127.0.0.1:{cluster.get_gateway_port()}/v1/cmaf/final/run=a"
    source = f"testsrc2=s=160x90:r=30:d=10[out0];sine=r=48000:d=10,atrim=start={AUDIO_DELAY_S}[out1]"
    command = (
        f"ffmpeg -v error -nostdin -re -f lavfi -i {source} -map 0:v {FIXED_GOP} {muxer} -movflags {flags}+frag_keyframe "
        f"{url}/video.mp4 -map 0:a -c:a aac {muxer} -movflags {flags} {url}/audio.mp4"
    )
    await wait_for_exit(cluster.start_process("ffmpeg", command.split()))
    await asyncio.sleep(1)
    await end_stream(cluster)
    video_s, audio_s = [
        get_start_s(next(segment for segment in await read_track(cluster, track) if not segment.is_gap))
        for track in ("video", "audio")
    ]
    log_event(description := f"the audio begins {audio_s - video_s:.2f} s after the video, expected {AUDIO_DELAY_S} s")
    if abs(audio_s - video_s - AUDIO_DELAY_S) > 0.1:
        cluster.add_violation("lip_sync", description)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
