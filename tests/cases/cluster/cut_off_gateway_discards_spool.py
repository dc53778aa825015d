"""A gateway that was cut off discards its spool, although the standby that replaced it has died.

Trigger: two encoders feed two gateways. The active gateway cannot reach the origins for 24 s. The standby takes over, and
is killed 6 s into the outage.
Expected: each segment that the first gateway confirmed is published from one of the encoders, apart from 2 at each takeover.
--control: the standby is killed just before the outage, so that it never takes over.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster, log_gateway_counters
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT = 20


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await active.send_inits()
    tasks = [asyncio.create_task(active.send_segments(range(SEGMENT_COUNT)))]
    await asyncio.sleep(4)
    await standby.send_inits()
    tasks.append(asyncio.create_task(standby.send_segments(range(2, 8))))
    await asyncio.sleep(4)
    assert (await cluster.get_gateway_counters("gateway-2")).get("standby_streams") == 1, "gateway-2 is not the standby"
    if IS_CONTROL:
        cluster.kill_node("gateway-2")
    cluster.set_links(["gateway-1"], cluster.origins, LINK_SILENT)
    await asyncio.sleep(6)
    cluster.kill_node("gateway-2")
    await asyncio.sleep(18)
    await log_gateway_counters(cluster)
    cluster.set_links(["gateway-1"], cluster.origins)
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained()
    await log_gateway_counters(cluster)
    for track in active.tracks:
        published = {segment for _, segment, _ in await read_tags(cluster, track)}
        lost = [segment for segment in active.list_confirmed(track) if segment not in published]
        if len(lost) > 4:
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} got 200 from gateway-1 and were published by neither gateway"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2, has_gateway_proxies=True))
