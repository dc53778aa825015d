"""One refused track makes the bridge disconnect its sender, so the tracks that the stream can take are lost too.

Promise: a changed codec gets 409 for that track only, and a sender that reconnects continues the stream.
Trigger: no fault. A stream has an Opus track `audio2` from an earlier encoder. An SRT sender then has video and two audio tracks,
of which the bridge encodes the second as AAC under that name.
--video: the first sender has H.264 through the bridge, and the second HEVC.
Expected: the second sender's first audio track is published.
--control: the earlier track has another name, or with `--video` the second sender has H.264.
"""

import asyncio
import re
import sys

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source, run_ffmpeg
from support.gateway import GatewayCluster
from support.published import count_segment_samples, list_track_names, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

IS_VIDEO = "--video" in sys.argv
DURATION_S = 16


async def run_scenario(cluster: GatewayCluster) -> None:
    bridge = Bridge(cluster, "srt")
    await encode_source(cluster, "first.ts", 6)
    codec = "libx265 -x265-params log-level=none:pools=1:keyint=60" if IS_VIDEO and not IS_CONTROL else "libx264 -g 60"
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=s=160x90:r=30:d={DURATION_S} -f lavfi -i sine=r=48000:d={DURATION_S} -map 0 -map 1 "
        f"{'' if IS_VIDEO else '-map 1'} -c:v {codec} -threads 1 -preset ultrafast -tune zerolatency -c:a aac second.ts",
    )
    await bridge.wait_until_listening()
    if IS_VIDEO:
        await bridge.send_file("first.ts")
        await bridge.wait_until_listening(2)
    else:
        encoder = ScriptedEncoder(
            cluster, tracks=("video", "audio9" if IS_CONTROL else "audio2"), run_path="final/run=a"
        )
        await encoder.send_inits()
        await encoder.send_segments(range(3))
    await asyncio.sleep(1)
    status = await bridge.send_file("second.ts")
    await asyncio.sleep(6)
    log_event(f"the sender's exit status is {status}; {re.findall('has failed.*', bridge.read_log())}")
    has_track = "audio" in await list_track_names(cluster)
    segments = await read_track(cluster, "audio") if has_track else []
    segments = [segment for segment in segments if segment.discontinuity and not segment.is_gap]
    published_s = sum(map(count_segment_samples, segments)) * 1024 / 48000
    log_event(f"published_s={published_s:.1f}")
    if published_s < DURATION_S - 3:
        cluster.add_violation(
            "lost track", f"{published_s:.1f} of {DURATION_S} s of the acceptable audio are published"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
