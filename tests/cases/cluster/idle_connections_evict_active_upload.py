"""At the connection limit, the gateway evicts a live encoder's upload and keeps 2,000 idle connections.

Promise: docs/ingest-api.md ("A further one evicts the least useful"), EN-1. SE-10 covers only clients without a token.
Trigger: ffmpeg sends one long request per track. Another stream's client leaves 2,100 connections open after a successful request.
Expected: idle connections are evicted, and ffmpeg continues.
--control: 1,900 connections.
"""

import asyncio
import resource
import subprocess

from audit_support import HOST
from encoder_support import H264_OPTIONS
from gateway_support import IS_CONTROL, GatewayCluster, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    port, token = cluster.get_gateway_port(), cluster.tokens["ingest"]
    command = (
        f"ffmpeg -v fatal -nostdin -re -f lavfi -i testsrc2=s=96x64:r=30 {H264_OPTIONS} -g 60 -f mp4 -frag_duration 333000 "
        "-method POST -auth_type basic -movflags +cmaf+empty_moov+delay_moov+default_base_moof+frag_keyframe "
        f"http://encoder:{token}@{HOST}:{port}/v1/cmaf/final/video.mp4"
    )
    cluster.helper_processes.append(encoder := subprocess.Popen(command.split()))
    await asyncio.sleep(5)
    writers = []
    for _ in range(1900 if IS_CONTROL else 2100):
        reader, writer = await asyncio.open_connection(HOST, port)
        writer.write(
            f"PUT /v1/cmaf/other/manifest.mpd HTTP/1.1\r\nHost: {HOST}\r\nAuthorization: Bearer {token}\r\nContent-Length: 0\r\n\r\n".encode()
        )
        await reader.readuntil(b"\r\n\r\n")
        writers.append(writer)
    await asyncio.sleep(4)
    if encoder.poll() is not None:
        cluster.add_violation("evicted", f"ffmpeg exited with status {encoder.returncode}")
    for writer in writers:
        writer.close()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    run_case(run_scenario)
