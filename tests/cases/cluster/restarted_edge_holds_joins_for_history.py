"""D4, P3b: a new viewer of a restarted edge gets its live playlist as fast as at any other edge.

Trigger: an edge with a 20 Mbit/s link is down for 50 s. The stream has 7 tracks and a window of 2 hours.
`--control` restarts it at once.
Expected: once the edge is ready, a plain request for each media playlist gets 200 within 1 s.
"""

import asyncio

from audit_support import Publisher, log_event, run_audit
from delivery_support import IS_CONTROL, limit_inbound_rate


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=7, part_bytes=100)
    await publisher.create_stream()
    await publisher.prefill_history(3500)
    publisher.start()
    await asyncio.sleep(3)
    cluster.kill_node("edge-1")
    limit_inbound_rate(cluster, "edge-1", 20)
    await asyncio.sleep(2 if IS_CONTROL else 50)
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    playlist_name = await publisher.fetch_playlist_name()
    paths = [publisher.get_track_path(track) + playlist_name for track in publisher.tracks]
    for path, response in zip(
        paths, await asyncio.gather(*(cluster.fetch_from_edge("edge-1", path) for path in paths))
    ):
        log_event(f"{path}: {response.describe()}")
        if not response.is_success or response.finished_at - response.sent_at > 1:
            cluster.add_violation("join", f"{path}: {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
