"""Single TCP connections go silent for good, while the node's other connections and new ones work.

Usage: silent_connection_on_every_link_stalls_viewers.py [CASE...]   where CASE is {edge,shield,origin}-{one,all}-MASK
`one` affects the links to or from one node, and `all` every link of the tier. MASK selects connections by age.
Expected: viewers get no refusal and no part over 4 part durations late, and no upload waits for 3 s. With MASK 4,
which selects the connection for rewinds, the first request for an old segment succeeds.
"""

import asyncio
import sys

from support.cluster import Cluster
from support.environment import get_time, wait_until
from support.link_proxy import LinkProxy
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import read_back_parts, require_uninterrupted_playback, start_viewers

CASES = [
    f"{tier}-{scope}-{mask}"
    for tier in ("edge", "shield", "origin")
    for scope in ("one", "all")
    for mask in (1, 2, 4, 7)
]


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster)
    await publisher.create_stream()
    await publisher.prefill_history(600)
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 3, playlist_name="dvr.m3u8")
    await asyncio.sleep(3)
    for case in sys.argv[1:] or CASES:
        tier, scope, mask = case.split("-")
        sources, targets = {
            "edge": (["edge-1"], cluster.shields),
            "shield": (cluster.shields, cluster.origins),
            "origin": (cluster.origins,) * 2,
        }[tier]
        if scope == "one":
            targets = targets[:1] if tier != "origin" else [await cluster.find_leader()]
        started_at = get_time()
        cluster.network.drop_connections(sources, targets, int(mask))
        if mask == "4":
            path = f"{publisher.get_track_path('v0')}s{CASES.index(case)}.m4s"
            response = await cluster.fetch_from_edge("edge-1", path)
            if response.status != 200:
                cluster.add_violation("refusal", f"{case}: {response.describe()}")
        await read_back_parts(publisher, "edge-1", sample_count=32)
        await asyncio.sleep(started_at + 10 - get_time())
        delay_s = publisher.get_max_acknowledgement_delay_s(started_at)
        require_uninterrupted_playback(cluster, viewers, f"{case}, slowest acknowledgement {delay_s:.2f} s", started_at)
        if delay_s >= 3:
            cluster.add_violation("slow acknowledgement", f"{case}: {delay_s:.2f} s")
        await wait_until(
            lambda: all(viewer.next_position > publisher.live_positions[viewer.track] for viewer in viewers), 30
        )
        await asyncio.sleep(1.5)


if __name__ == "__main__":
    fixture = Cluster()
    fixture.network = LinkProxy()
    run_case(run_scenario, fixture)
