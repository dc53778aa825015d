"""One begun `hold=true` response makes the edge reset other viewers' requests for the same segment.

Promise: P3a and P4a (`outage`); docs/playback-api.md, "A growing segment is streamed as its parts arrive" (`pause`).
Trigger `outage`: edge-1 is cut off for 40 s, in which the shields restart, so it reloads the timeline.
Trigger `pause`: the encoder pauses for 9 s inside a segment.
`--control` sends the first request without `hold=true`.
Expected: the second viewer gets the whole segment.
"""

import asyncio
import os
import sys

from support.cluster import LINK_RESET, Cluster
from support.environment import IS_CONTROL, log_event
from support.ingest import create_stream, publish_parts
from support.runner import run_case

PART_BYTES = 2000


async def run_scenario(cluster):
    directory, violations = await create_stream(cluster, "match", ["v0"]), []
    await publish_parts(cluster, "match", ["v0"], range(14), 0.1)
    path = directory + "v0/s2.m4s"
    query = "" if IS_CONTROL else "?hold=true"
    held_request = asyncio.create_task(cluster.fetch_from_edge("edge-1", path + query, timeout_s=70))
    await asyncio.sleep(0.5)
    if "pause" in sys.argv:
        await asyncio.sleep(6.5)
        request = asyncio.create_task(cluster.fetch_from_edge("edge-1", path))
        await asyncio.sleep(2)
        await publish_parts(cluster, "match", ["v0"], range(14, 20), 0.1)
        if not (response := await request).is_success:
            violations.append(f"a request 2 s before the encoder resumes: {response.describe()}")
    else:
        cluster.set_links(cluster.edges, cluster.shields, LINK_RESET)
        end_index = 14 + 3 * int(os.environ.get("OUTAGE_S", "40"))
        await publish_parts(cluster, "match", ["v0"], range(14, end_index), 0.31)
        for shield in cluster.shields * ("--no-restart" not in sys.argv):
            cluster.kill_node(shield)
            cluster.start_node(shield)
        assert await cluster.wait_until_ready(cluster.shields)
        cluster.set_links(cluster.edges, cluster.shields)
        assert await cluster.wait_until_ready(["edge-1"])
        for index in range(end_index, end_index + 30, 6):
            await publish_parts(cluster, "match", ["v0"], range(index, index + 6), 0.31)
            playlist = await cluster.fetch_from_edge("edge-1", directory + "v0/dvr.m3u8")
            assert "\ns2.m4s" in playlist.body.decode(), playlist.describe()
            response = await cluster.fetch_from_edge("edge-1", path)
            if not response.is_success or len(response.body) != 6 * PART_BYTES:
                violations.append(
                    f"{(index - end_index) // 3 + 2} s after readiness, listed s2.m4s: {response.describe()}"
                )
    log_event(f"first request: {(await held_request).describe()}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
