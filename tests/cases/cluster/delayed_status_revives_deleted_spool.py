"""A deleted stream returns with its spooled media, if the gateway's status request is delayed.

Promise: P1c.
Trigger: the gateway is cut off from the origins. Each encoder restarts, sends one confirmed segment, and stops. The
operator then deletes the streams, and the link returns. Each stream has another phase.
Expected: each stream stays deleted.
--control: the gateway restarts as the link returns, so it sends a new status request.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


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

    streams = [f"final-{index}" for index in range(10)]
    await asyncio.gather(*[send_run(stream, "first", 3) for stream in streams])
    await cluster.wait_until_drained()
    cluster.set_links(["gateway-1"], cluster.origins, LINK_SILENT)
    await asyncio.gather(*[restart_and_delete(index, stream) for index, stream in enumerate(streams)])
    await asyncio.sleep(3)
    if IS_CONTROL:
        cluster.kill_node("gateway-1")
        await asyncio.sleep(0.5)
        cluster.start_node("gateway-1")
    cluster.set_links(["gateway-1"], cluster.origins)
    await asyncio.sleep(15)
    for stream in streams:
        if (await cluster.send_to_origin(f"/v1/streams/{stream}", "GET")).is_success:
            segments = sorted({tag[:2] for tag in await read_tags(cluster, "video", stream)})
            cluster.add_violation("deleted media", f"stream={stream} exists again, with segments {segments}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(has_gateway_proxies=True))
