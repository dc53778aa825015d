"""After an outage of the origins, the standby discards spooled media that the active gateway never published.

Trigger: two encoders feed two gateways. The origins lose their quorum for 24 s, and the active encoder stops 4 s into the outage.
Expected: each segment that the standby confirmed is published from one of the encoders, apart from 2 at the takeover.
--control: the active encoder keeps running.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT = 22


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await active.send_inits()
    tasks = [asyncio.create_task(active.send_segments(range(SEGMENT_COUNT if IS_CONTROL else 7)))]
    await asyncio.sleep(4)
    await standby.send_inits()
    tasks.append(asyncio.create_task(standby.send_segments(range(2, SEGMENT_COUNT))))
    await asyncio.sleep(6)
    assert (await cluster.get_gateway_counters("gateway-2")).get("standby_streams") == 1, "gateway-2 is not the standby"
    log_event("the origins lose their quorum")
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(24)
    log_event(f"the quorum returns; gateway-2 counters: {await cluster.get_gateway_counters('gateway-2')}")
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained()
    log_event(f"gateway-2 counters: {await cluster.get_gateway_counters('gateway-2')}")
    for track in standby.tracks:
        published = {segment for _, segment, _ in await read_tags(cluster, track)}
        lost = [segment for segment in standby.list_confirmed(track) if segment not in published]
        if len(lost) > 2:
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} got 200 from the standby and were published by neither gateway"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
