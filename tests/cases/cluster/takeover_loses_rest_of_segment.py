"""A takeover loses the rest of the interrupted segment, which the standby has confirmed.

Trigger: one encoder feeds two gateways, and the active one is killed inside a segment. With `outage`, it is killed during an outage that
began inside a segment. With `independent`, each gateway has its own encoder.
Expected: each fragment is published once. With `independent`, the rest of the interrupted segment may be only in the
standby's recording, because it needs that encoder's key frame.
--control: no gateway is killed.
"""

import asyncio
import sys

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.recordings import fetch_cluster_recordings, list_recorded_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT = 10


async def run_scenario(cluster) -> None:
    active = ScriptedEncoder(cluster)
    standby = ScriptedEncoder(cluster, "b" if "independent" in sys.argv else "a", gateway="gateway-2")
    await active.send_inits()
    await active.send_segments(range(3))
    await standby.send_inits()
    uploads = asyncio.gather(*(encoder.send_segments(range(3, SEGMENT_COUNT)) for encoder in (active, standby)))
    await asyncio.sleep(4.8)
    paused_origins = cluster.origins[1:] if "outage" in sys.argv else []
    for origin in paused_origins:
        cluster.pause_node(origin)
    await asyncio.sleep(5 * bool(paused_origins))
    if not IS_CONTROL:
        cluster.kill_node("gateway-1")
    for origin in paused_origins:
        cluster.resume_node(origin)
    await uploads
    await cluster.wait_until_drained()
    expected = [(segment, index) for segment in range(SEGMENT_COUNT) for index in range(active.fragment_count)]
    for track in active.tracks:
        published = [tag[1:] for tag in await read_tags(cluster, track)]
        skipped = [position for position in expected if position not in published]
        if "independent" in sys.argv and len(skipped) < active.fragment_count and published == sorted(published):
            recorded_tags = list_recorded_tags(fetch_cluster_recordings(cluster, track))
            published = sorted(published + [position for position in skipped if ("b", *position) in recorded_tags])
        if published != expected:
            cluster.add_violation("lost media", f"track {track}: a confirmed fragment is missing or repeated")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
