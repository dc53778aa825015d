"""Without a run name, a segment that one of an encoder's two gateways has missed becomes a gap, although the other confirmed it.

Promise: with one encoder, everything that reaches a connected gateway on time is published.
Trigger: one encoder sends to two gateways. The first misses one video segment, and the second the audio segment of that time.
Expected: each sample that got 200 from a gateway is published.
--control: the run has a name.
"""

import asyncio

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

LOST_REQUESTS = (("gateway-1", "video/5.m4s"), ("gateway-2", "audio/5.m4s"))


class LossyRun(FormattedRun):
    async def send_file(self, gateway: str, path: str, chunks: list, samples: list) -> int:
        if (gateway, path) in LOST_REQUESTS:
            return 0
        await asyncio.sleep(0.03 * (gateway == "gateway-2"))
        return await super().send_file(gateway, path, chunks, samples)


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = LossyRun(stream, "a", gateways=("gateway-1", "gateway-2"), is_named=IS_CONTROL)
    await run.send_media(20)
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
