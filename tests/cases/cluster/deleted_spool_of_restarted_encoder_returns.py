"""Spooled media of a deleted stream opens the next stream of that name, if the encoder had restarted during the outage.

Promise: P1c.
Trigger: the encoder restarts during an outage of the origins, and stops. The gateway is stopped with its spool.
The operator deletes the stream, and starts the gateway for the next event.
Expected: the new stream has only the new encoder's media.
--control: the encoder does not restart.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    first, second, new_encoder = (ScriptedEncoder(cluster, run) for run in ("first", "second", "new"))
    await first.send_inits()
    await first.send_segments(range(3))
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    if IS_CONTROL:
        await first.send_segments(range(3, 7))
    else:
        await second.send_inits()
        await second.send_segments(range(4))
    cluster.kill_node("gateway-1")
    cluster.set_links(cluster.origins, cluster.origins)
    assert await cluster.wait_until_ready(cluster.origins)
    await asyncio.sleep(2)
    assert (await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")).is_success
    cluster.start_node("gateway-1")
    assert await cluster.wait_until_ready(["gateway-1"])
    await new_encoder.send_inits()
    await new_encoder.send_segments(range(4))
    await cluster.wait_until_drained()
    if old_segments := sorted({tag[:2] for tag in await read_tags(cluster, "video") if tag[0] != "new"}):
        cluster.add_violation("deleted media", f"the new stream has segments {old_segments} of the deleted one")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
