"""With one ffmpeg that feeds two healthy gateways, the standby publishes a fragment that is already published. No fault.

Promise: P2a.
Trigger: ffmpeg's `tee` muxer, as in docs/encoders.md. Input stops after a short first fragment of a segment: at exactly 12 s,
AAC's last frame opens a new segment. It depends on the phase of the standby's polls, so six streams run.
Expected: each audio frame is published once.
--control: ffmpeg feeds only the first gateway.
"""

import asyncio
import subprocess

from support.environment import HOST, IS_CONTROL, create_run_path
from support.ffmpeg import H264_OPTIONS, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

EXPECTED_SAMPLE_COUNT = 564
MUXER_OPTIONS = (
    "f=dash:streaming=1:ldash=1:seg_duration=2:frag_type=duration:frag_duration=0.333:use_timeline=0:"
    "format_options=movflags=+cmaf:method=PUT:ignore_io_errors=1:http_opts=auth_type=basic"
)


async def check_stream(cluster: GatewayCluster, index: int) -> None:
    stream = f"final-{index}"
    await asyncio.sleep(0.43 * index)
    outputs = [
        f"[{MUXER_OPTIONS}]http://encoder:{cluster.tokens['ingest']}@{HOST}:{cluster.get_gateway_port(gateway)}/v1/cmaf/{create_run_path(stream, destination=gateway)}/manifest.mpd"
        for gateway in cluster.gateways[: 1 if IS_CONTROL else 2]
    ]
    command = (
        "ffmpeg -v fatal -nostdin -re -f lavfi -i testsrc2=s=96x64:r=30:d=12[out0];sine=r=48000:d=12[out1] "
        f"-map 0:v -map 0:a {H264_OPTIONS} -g 60 -c:a aac -flags +global_header -f tee {'|'.join(outputs)}"
    )
    cluster.helper_processes.append(encoder := subprocess.Popen(command.split()))
    await wait_for_exit(encoder)
    await asyncio.sleep(6)
    await count_published_samples(cluster, "stream0", stream)
    sample_count = await count_published_samples(cluster, "stream1", stream)
    if sample_count != EXPECTED_SAMPLE_COUNT:
        cluster.add_violation(
            "repeated media", f"{stream}: audio has sample_count={sample_count}, expected {EXPECTED_SAMPLE_COUNT}"
        )


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(*[check_stream(cluster, index) for index in range(6)])


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
