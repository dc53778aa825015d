"""After a gateway restart in a stream's first segment, the next audio segment gets 200 and is discarded.

Trigger: the gateway is killed 1.2 s into a new stream, and restarted at once.
Expected: every confirmed segment is published.
--control: the restart comes after 5.2 s.
"""

import asyncio

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    upload_task = asyncio.create_task(encoder.send_segments(range(5)))
    await asyncio.sleep(5.2 if IS_CONTROL else 1.2)
    cluster.kill_node("gateway-1")
    cluster.start_node("gateway-1")
    await upload_task
    await cluster.wait_until_drained()
    for track in encoder.tracks:
        if lost_segments := list_lost_segments(encoder, track, await read_tags(cluster, track)):
            cluster.add_violation("confirmed and lost", f"track={track}, segments={lost_segments}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
