"""An edge with a working but slow path to the origins serves no live playlist.

Usage: distant_edge_playlists.py [ROUND_TRIP_MS] [--control]
Promise: P3b. While any path exists, including a slow link that can carry the ladder, viewers get playlists that trail by at most
3 parts plus the path's delay. Refusing a reload does not make it fresh.
Trigger: the links between the edge and the shields have a round trip of ROUND_TRIP_MS (default 800), without loss.
Expected: viewers of that edge get playlists and parts.
--control uses a round trip of 200 ms.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    round_trip_s = 0.2 if IS_CONTROL else int((ARGUMENTS + ["800"])[0]) / 1000
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(5)
    publisher.start()
    cluster.set_links(["edge-1"], cluster.shields, delay_s=round_trip_s / 2)
    await asyncio.sleep(8)
    responses, client = [], Client(cluster, cluster.ports["edge-1"] + 1)
    for _ in range(10):
        responses.append(await client.send_request(publisher.get_track_path("v0") + "live.m3u8"))
    upload = publisher.uploads["v0"][publisher.live_positions["v0"] - 6]
    part = await client.send_request(upload.location)
    log_event(
        f"round_trip_s={round_trip_s} is_ready={await cluster.is_ready('edge-1')}; a recent part: {part.describe()}"
    )
    log_event(f"playlist statuses: {dict(collections.Counter(response.status for response in responses))}")
    if refusals := [response for response in responses if not response.is_success]:
        cluster.add_violation(
            "refused", f"{len(refusals)} of {len(responses)} playlists, for example {refusals[0].describe()}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
