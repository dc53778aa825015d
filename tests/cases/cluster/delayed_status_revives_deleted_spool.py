"""A deleted stream returns with its spooled media, if the gateway's status request is delayed.

Promise: P1c; docs/gateway.md ("The stream's spooled media is discarded"). A remainder of G58.
Trigger: the gateway is cut off from the origins. Each encoder restarts, sends one confirmed segment, and stops. The
operator then deletes the streams, and the link returns. Each stream has another phase.
Expected: each stream stays deleted.
--control: the gateway restarts as the link returns, so it sends a new status request.
"""

import asyncio

from gateway_support import *
from spoolleads_support import *


async def run_scenario(cluster) -> None:
    async def send_run(stream: str, run: str, segment_count: int) -> ScriptedEncoder:
        encoder = ScriptedEncoder(cluster, run, stream=stream)
        await encoder.send_inits()
        await encoder.send_segments(range(segment_count))
        return encoder

    async def restart_and_delete(index: int, stream: str) -> None:
        await asyncio.sleep(index / 2)
        assert (await send_run(stream, "second", 1)).list_confirmed("video") == [0]
        await asyncio.sleep(0.5)
        assert (await cluster.send_to_origin(f"/v1/streams/{stream}", "DELETE", "admin")).is_success

    link_is_open = await insert_gateway_proxy(cluster)
    streams = [f"final-{index}" for index in range(10)]
    await asyncio.gather(*[send_run(stream, "first", 3) for stream in streams])
    await cluster.wait_until_drained()
    link_is_open.clear()
    await asyncio.gather(*[restart_and_delete(index, stream) for index, stream in enumerate(streams)])
    await asyncio.sleep(3)
    if IS_CONTROL:
        cluster.kill_node("gateway-1")
        await asyncio.sleep(0.5)
        cluster.start_node("gateway-1")
    link_is_open.set()
    await asyncio.sleep(15)
    for stream in streams:
        if (await cluster.send_to_origin(f"/v1/streams/{stream}", "GET")).is_success:
            segments = sorted({tag[:2] for tag in await read_tags(cluster, "video", stream)})
            cluster.add_violation("deleted media", f"stream={stream} exists again, with segments {segments}")


if __name__ == "__main__":
    run_case(run_scenario)
