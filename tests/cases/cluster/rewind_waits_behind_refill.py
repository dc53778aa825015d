"""While an origin refills its empty disk, the only rewinding viewer gets 503, although two origins have the parts.

Promise: P3a (a listed segment starts within 1 s, unless the edge has lost its path) and P5b (no refusal without overload).
Trigger: one origin, the one that the shield prefers, restarts with an empty disk. It receives 50 Mbit/s from each
peer. The shield's links have no limit. One viewer reads old segments of a 1.4 Mbit/s stream in real time.
Expected: each request gets 200. With --control, that origin restarts with its disk.
"""

from history_support import *

SEGMENT_COUNT = 1000
PART_BYTES = 60_000
PEER_BYTES_PER_S = 6_250_000
REQUEST_COUNT = 12


async def run_scenario(cluster, is_control: bool) -> list[str]:
    caches = cluster.shields + cluster.edges
    for name in caches:
        cluster.kill_node(name)
    directory = await publish_history(cluster, "final", SEGMENT_COUNT, PART_BYTES) + "v0/"
    for name in caches:
        cluster.start_node(name)
    assert await cluster.wait_until_ready(cluster.names, 60), "the nodes are not ready"
    for link in cluster.links:
        if link[0] in cluster.origins:
            cluster.set_link(link, "bytes_per_s", PEER_BYTES_PER_S)
    playlist = await cluster.fetch_from_edge("edge-1", directory + "dvr.m3u8")
    assert playlist.is_success and parse_playlist(playlist.get_text()).first_msn == 0, playlist.describe()
    for msn in range(10):
        assert (await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")).is_success, f"s{msn}.m4s failed"
    byte_counts = cluster.count_link_bytes()
    origin = max(cluster.origins, key=lambda name: byte_counts["shield-1", name][1])

    cluster.kill_node(origin)
    if not is_control:
        cluster.wipe_disk(origin)
    cluster.start_node(origin)
    violations = []
    for msn in range(10, 10 + REQUEST_COUNT):
        await asyncio.sleep(1.5)
        response = await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")
        log_event(f"s{msn}.m4s: {response.describe()}; {origin} is_ready={await cluster.is_ready(origin)}")
        if not response.is_success:
            violations.append(f"s{msn}.m4s: {response.describe()}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
