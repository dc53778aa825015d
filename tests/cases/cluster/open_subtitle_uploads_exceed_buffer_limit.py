"""Unfinished subtitle uploads take a gateway to several times `gateway.buffer_limit_mib`.

Promise: a gateway answers 503 beyond a stream's share of its buffer, which is 256 MiB by default.
Trigger: 500 uploads of one stream have each sent 2 MB of a WebVTT file, and are not finished.
Expected: the gateway's resident memory stays under twice the limit.
--control: 50 uploads.
"""

import asyncio
import contextlib

from support.environment import HOST, IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case

BODY = b"WEBVTT\n\nNOTE " + b"x" * 2_000_000


async def run_scenario(cluster: GatewayCluster) -> None:
    writers = []
    for index in range(50 if IS_CONTROL else 500):
        with contextlib.suppress(OSError, TimeoutError):
            _, writer = await asyncio.open_connection(HOST, cluster.get_gateway_port())
            writers.append(writer)
            writer.write(
                f"PUT /v1/cmaf/final/run=a/english/{index}.vtt HTTP/1.1\r\nHost: {HOST}\r\n"
                f"Content-Length: {len(BODY) + 1}\r\nAuthorization: Bearer {cluster.tokens['ingest']}\r\n\r\n".encode()
                + BODY
            )
            await asyncio.wait_for(writer.drain(), 0.1)
    await asyncio.sleep(1)
    peak_mib = int(cluster.read_peak_memory_mib("gateway-1"))
    log_event(f"peak_mib={peak_mib}")
    for writer in writers:
        writer.transport.abort()
    if peak_mib > 512:
        cluster.add_violation("memory", f"the gateway has used {peak_mib} MiB")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
