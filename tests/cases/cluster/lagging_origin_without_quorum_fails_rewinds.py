"""With one origin lost and another cut off from its peers, rewinds fail although the third origin serves every part.

Promise: P4a (an acknowledged part is fetchable within 3 s through any edge with a path to an origin that holds it,
with one origin lost).
Trigger: the origin that the shield prefers is cut off from the other two, which acknowledge more parts. One of those
two then dies. The shield reaches both running origins. Viewers request segments that no cache holds.
Expected: each segment arrives within 3 s of retries. With --control, the preferred origin is killed as well.
"""

from history_support import *

VIEWER_COUNT = 10
SEGMENTS_PER_VIEWER = 5
RETRY_TIMEOUT_S = 3


async def run_scenario(cluster, is_control: bool) -> list[str]:
    directory = await publish_history(cluster, "first", 60, 1000) + "v0/"
    for msn in range(30):
        await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")
    byte_counts = cluster.count_link_bytes()
    preferred = max(cluster.origins, key=lambda name: byte_counts["shield-1", name][1])
    holder, lost = (name for name in cluster.origins if name != preferred)
    log_event(f"the shield prefers {preferred}, {lost} is killed, and {holder} holds the data")
    for link in cluster.links:
        if preferred in link and set(link) <= set(cluster.origins):
            cluster.set_link(link, "is_silent", [True, True])
    await asyncio.sleep(1)
    send_ingest = cluster.send_ingest
    cluster.send_ingest = lambda *arguments, **options: send_ingest(*arguments, **options, origin=holder)
    directory = await publish_history(cluster, "final", 400, 20_000) + "v0/"
    playlist = await cluster.fetch_from_edge("edge-1", directory + "dvr.m3u8")
    assert playlist.is_success and parse_playlist(playlist.get_text()).complete_msn_end == 400, playlist.describe()
    await asyncio.sleep(2)
    for name in [lost, preferred] if is_control else [lost]:
        cluster.kill_node(name)
    await asyncio.sleep(6)

    violations, status_counts = [], collections.Counter()

    async def read_segments(first_msn: int) -> None:
        for msn in range(first_msn, first_msn + SEGMENTS_PER_VIEWER):
            started_at = get_time()
            while True:
                response = await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")
                status_counts[response.status, response.is_complete] += 1
                if response.is_success:
                    break
                if get_time() > started_at + RETRY_TIMEOUT_S:
                    violations.append(f"s{msn}.m4s after {get_time() - started_at:.1f} s: {response.describe()}")
                    break
                await asyncio.sleep(1)
            await asyncio.sleep(started_at + 2 - get_time())

    await asyncio.gather(*(read_segments(150 + index * SEGMENTS_PER_VIEWER) for index in range(VIEWER_COUNT)))
    log_event(f"(status, is_complete): {dict(status_counts)}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
