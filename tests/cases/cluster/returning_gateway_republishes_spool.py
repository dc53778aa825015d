"""A gateway that restarts with a spool publishes it after the newer media of the gateway that took over.

Trigger: the origins lose their quorum for 10 s, and the active gateway crashes at the end of that time. The standby takes over.
After the encoders have stopped, the first gateway is restarted with its own disk.
Expected: the stream never goes back to older media.
--control: it is restarted while the standby's encoder is still running.
"""

import asyncio
import itertools

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await active.send_inits()
    active_task = asyncio.create_task(active.send_segments(range(10)))
    await asyncio.sleep(4)
    await standby.send_inits()
    standby_task = asyncio.create_task(standby.send_segments(range(2, 18)))
    await asyncio.sleep(6)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await active_task
    cluster.kill_node("gateway-1")
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.sleep(10)
    if not IS_CONTROL:
        await standby_task
    cluster.start_node("gateway-1")
    await standby_task
    assert await cluster.wait_until_ready(["gateway-1"])
    await cluster.wait_until_drained()
    numbers = [segment for _, segment, index in await read_tags(cluster, "video") if index == 0]
    if any(later < earlier for earlier, later in itertools.pairwise(numbers)):
        cluster.add_violation("repeated", f"the stream goes back to older media: {numbers}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
