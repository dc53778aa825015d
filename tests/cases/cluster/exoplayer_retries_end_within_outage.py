"""D4: a viewer who joins during a short outage of its edge plays when the outage ends.

This is a model of ExoPlayer's `DefaultLoadErrorHandlingPolicy`, and not the player: it retries after 0, 1 and 2 s,
whatever `Retry-After` says.
Trigger: the edge has no path for the first 5 s of the join. `--control` restores the path after 0.5 s.
Expected: one of the four requests for the multivariant playlist succeeds.
"""

import asyncio

from support.cluster import LINK_RESET, Cluster
from support.environment import IS_CONTROL
from support.ingest import create_stream, publish_parts
from support.runner import run_case

RETRY_DELAYS_S = (0, 1, 2)


async def run_scenario(cluster):
    await create_stream(cluster, "match", ["v0"])
    await publish_parts(cluster, "match", ["v0"], range(12))
    cluster.set_links(cluster.edges, cluster.shields, LINK_RESET)
    await asyncio.sleep(2)
    asyncio.get_running_loop().call_later(0.5 if IS_CONTROL else 5, cluster.set_links, cluster.edges, cluster.shields)
    for delay_s in (0, *RETRY_DELAYS_S):
        await asyncio.sleep(delay_s)
        if (response := await cluster.fetch_from_edge("edge-1", "/live/match/master.m3u8")).is_success:
            return []
    return [f"the last attempt got {response.describe()}"]


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
