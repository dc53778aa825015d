"""After a restart with longer whole segments, the track that arrives later is declared silent, and its confirmed media becomes gaps.

Promise: a restarted encoder is published from its first sample, and a track gets gaps only after it was missing for 6 s
and three target durations (docs/sources.md).
Trigger: ffmpeg sends 2 s segments, and is restarted with whole segments of `segment_s` (8). The lookahead of x264 delays each
video segment by 1.5 s behind the audio.
Expected: every frame of both runs is published.
--control: `-tune zerolatency`, so both tracks arrive together.
"""

import asyncio

from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

SEGMENT_S = get_option("segment_s", 8)
FIRST_DURATION_S, SECOND_DURATION_S = 10, get_option("segment_count", 5) * SEGMENT_S


async def encode_run(cluster: GatewayCluster, run: str, duration_s: int, segment_s: int) -> None:
    url = f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run={run}"
    source = f"testsrc2=s=96x64:r=30:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1]"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source}".split()
    video = f"-map 0:v -c:v libx264 {'-tune zerolatency' * IS_CONTROL} -g 60 -sc_threshold 0"
    for track, options in ("video", video), ("audio", "-map 0:a -c:a aac"):
        command += (
            f"{options} -f dash -seg_duration {segment_s} -frag_type duration -frag_duration 0.333 -use_timeline 0 "
            "-format_options movflags=+cmaf+frag_discont -avoid_negative_ts disabled -init_seg_name init.mp4 "
            f"-media_seg_name $Number$.m4s -method PUT {get_option('options', '')}"
        ).split()
        command += [
            "-http_opts",
            f"headers='Authorization: Bearer {cluster.tokens['ingest']}'",
            f"{url}/{track}/manifest.mpd",
        ]
    await wait_for_exit(cluster.start_process("ffmpeg", command))


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_run(cluster, "a", FIRST_DURATION_S, 2)
    await encode_run(cluster, "b", SECOND_DURATION_S, SEGMENT_S)
    await asyncio.sleep(3)
    duration_s = FIRST_DURATION_S + SECOND_DURATION_S
    for track, expected_count in ("video", 30 * duration_s), ("audio", 48000 * duration_s // 1024):
        if (sample_count := await count_published_samples(cluster, track)) < expected_count:
            cluster.add_violation("lost", f"{track}: {sample_count} of {expected_count} frames are published")
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
