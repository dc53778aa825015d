"""An encoder whose timestamps follow a clock restarts quickly, and the gateway drops its first two video segments.

Trigger: ffmpeg with one long request per track sends 0 to 7 s. It restarts with timestamps from 7.7 s, as with `-copyts`
or wall-clock timestamps. Both tracks are complete from the first frame of the second run.
Expected: all 210 + 480 frames are published.
--control: the second run's timestamps start at 0.
"""

import asyncio
import subprocess

from support.environment import HOST, IS_CONTROL, create_run_path
from support.ffmpeg import H264_OPTIONS, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_encoder(cluster: GatewayCluster, duration_s: int, offset_s: float) -> None:
    url = f"http://encoder:{cluster.tokens['ingest']}@{HOST}:{cluster.get_gateway_port()}/v1/cmaf/{create_run_path('final')}"
    muxer = (
        f"-output_ts_offset {offset_s} -f mp4 -frag_duration 333000 -method POST -auth_type basic "
        "-movflags +cmaf+empty_moov+delay_moov+default_base_moof+frag_discont"
    )
    command = (
        f"ffmpeg -v fatal -nostdin -re -f lavfi -i testsrc2=s=96x64:r=30:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1] "
        f"-map 0:v {H264_OPTIONS} -g 60 {muxer}+frag_keyframe {url}/video.mp4 -map 0:a -c:a aac {muxer} {url}/audio.mp4"
    )
    cluster.helper_processes.append(process := subprocess.Popen(command.split()))
    await wait_for_exit(process)


async def run_scenario(cluster: GatewayCluster) -> None:
    await run_encoder(cluster, 7, 0)
    await asyncio.sleep(0.5)
    await run_encoder(cluster, 16, 0 if IS_CONTROL else 7.7)
    await cluster.wait_until_drained(8)
    frame_count = await count_published_samples(cluster, "video")
    await count_published_samples(cluster, "audio")
    if frame_count != 690:
        cluster.add_violation(
            "lost media", f"frame_count={frame_count} of 690; failure_count={await cluster.count_gateway_failures()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
