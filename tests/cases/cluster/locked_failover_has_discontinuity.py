"""A failover between two encoders on one timeline has a discontinuity, unless the first one stops at a segment's end.

Trigger: two encoders count from the Unix epoch, with equal sections and key frames, and different samples. The selected
one stops within a segment. Each stream has another phase.
Expected: no discontinuity.
--control: it stops at a segment's end.
"""

import asyncio
import time

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.ingest_history import Run, Stream
from support.runner import run_case


async def send_runs(stream: Stream, duration_s: float) -> None:
    task = asyncio.create_task(Run(stream, "a", is_locked=True).send_media(duration_s))
    await asyncio.sleep(7 + -time.time() % 2)  # The runs start 8 s apart, so their audio frames are aligned.
    await Run(stream, "b", ("gateway-2",), is_locked=True).send_media(12)
    await task


async def run_scenario(cluster) -> None:
    durations_s = [12.02] if IS_CONTROL else [12.34, 13, 13.67]
    streams = [Stream(cluster, f"final-{index}") for index in range(len(durations_s))]
    await asyncio.gather(*map(send_runs, streams, durations_s))
    await asyncio.sleep(3)
    for stream in streams:
        await stream.check_history()
        print(stream.format_report())
        if count := stream.timelines["hd"][-1].discontinuity:
            cluster.add_violation("discontinuity", f"{stream.name} has discontinuity_count={count}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
