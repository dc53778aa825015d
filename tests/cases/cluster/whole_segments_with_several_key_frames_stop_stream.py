"""Stock ffmpeg with whole 6 s segments and a key frame every 2 s loses its first audio, and often all later video. No fault.

Trigger: `-streaming 0 -ldash 0 -seg_duration 6 -g 60`. The first audio request ends before the video's second key frame is read.
That is a race, so six streams run, half of them with audio as the first output.
Expected: all 720 frames and 1,126 audio frames of each stream are published.
--control: `-g 180`, so that a segment has one key frame.
"""

import asyncio

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

EXPECTED_SAMPLE_COUNTS = [720, 1126]


async def run_scenario(cluster: GatewayCluster) -> None:
    options, encoders = f"-streaming 0 -ldash 0 -seg_duration 6 -g {180 if IS_CONTROL else 60}", {}
    for index in range(6):
        stream, maps = (
            (f"audio-first-{index}", "-map 0:a -map 0:v")
            if index % 2
            else (f"video-first-{index}", "-map 0:v -map 0:a")
        )
        encoders[stream] = start_dash_encoder(cluster, 24, options, stream, maps=maps)
        await asyncio.sleep(0.4)
    await asyncio.gather(*map(wait_for_exit, encoders.values()))
    await cluster.wait_until_drained(8)
    for stream in encoders:
        sample_counts = sorted(
            [await count_published_samples(cluster, track, stream) for track in ("stream0", "stream1")]
        )
        if sample_counts != EXPECTED_SAMPLE_COUNTS:
            cluster.add_violation(
                "lost media", f"{stream} has sample_counts={sample_counts}, expected {EXPECTED_SAMPLE_COUNTS}"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
