"""An edge that starts while an idle stream's segments are unlisted refuses its dvr.m3u8 until the next part.

Promise: P3b and P2d (no refusal while a path exists); "An idle encoder does not make an edge stale".
Trigger: edge-2 restarts after the segments have left the playlists, and before they expire.
`--control` restarts it before they leave the playlists.
Expected: edge-2 serves the empty playlist, as edge-1 does.
"""

from history_support import *


async def run_scenario(cluster, is_control):
    path = await publish_history(cluster, "match", 30, 1000, window_s=14) + "v0/dvr.m3u8"
    for is_unlisted in (False, True):
        while is_unlisted and parse_playlist((await cluster.fetch_from_edge("edge-1", path)).get_text()).segments:
            await asyncio.sleep(0.2)
        if is_unlisted != is_control:
            cluster.kill_node("edge-2")
            cluster.start_node("edge-2")
    await asyncio.sleep(25)
    assert await cluster.is_ready("edge-2"), "edge-2 is not ready"
    responses = [await cluster.fetch_from_edge(edge, path) for edge in cluster.edges]
    assert responses[0].is_success, responses[0].describe()
    return [f"edge-2: {responses[1].describe()}"] * (not responses[1].is_success)


if __name__ == "__main__":
    run_case(run_scenario)
