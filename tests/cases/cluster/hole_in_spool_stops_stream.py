"""A gateway that restarts with a hole in its spool never publishes the stream again.

Trigger: ffmpeg publishes during an outage of the origins. The gateway's disk is full for 5 s of it. Later in the outage the gateway
is restarted with SIGTERM. ffmpeg uploads whole segments, so that the hole ends at a segment boundary. Needs root, for tmpfs.
Expected: after the outage the stream continues. Only media that got 507, or was sent while the gateway was down, is missing.
--control: the disk is not full.
"""

import asyncio
import json

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case


async def get_next_msn(cluster) -> int:
    return json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["tracks"][0]["next_msn"]


async def run_scenario(cluster) -> None:
    encoder = cluster.start_ffmpeg(is_streaming=False)
    await asyncio.sleep(8)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(2)
    if not IS_CONTROL:
        cluster.fill_disk("gateway-1")
    await asyncio.sleep(5)
    cluster.free_disk("gateway-1")
    await asyncio.sleep(5)
    process = cluster.processes.pop("gateway-1")
    process.terminate()
    await asyncio.to_thread(process.wait, 70)
    cluster.start_node("gateway-1")
    await asyncio.sleep(2)
    cluster.set_links(cluster.origins, cluster.origins)
    assert await cluster.wait_until_ready(cluster.origins + cluster.gateways)
    await asyncio.sleep(10)
    first_msn = await get_next_msn(cluster)
    await asyncio.sleep(10)
    assert encoder.poll() is None, "ffmpeg has exited"
    encoder.kill()
    cluster.start_ffmpeg(is_streaming=False)
    await asyncio.sleep(15)
    last_msn = await get_next_msn(cluster)
    log_event(
        f"next_msn was {first_msn} at 10 s and {last_msn} at 35 s after the outage; counters: {await cluster.get_gateway_counters()}"
    )
    if last_msn == first_msn:
        cluster.add_violation("stopped", "the stream does not advance, even after a restart of the encoder")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(small_disks_mib={"gateway-1": 32}))
