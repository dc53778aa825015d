"""A plain reload that reaches a restarted edge before its first listing gets only the newest 30 s.

Promise: P2a.
Trigger: an edge 20 ms from its shield is down for 38 s, while viewers retry without `_HLS_msn`.
With the argument `backlog`, the retries begin when the edge is ready, but the stream is published at four times
real time, as a gateway's backlog is. `--control` has real time, and begins the retries when the edge is ready.
Expected: every playlist starts no later than the segment that was live at the kill.
"""

from added_track_support import *


async def run_scenario(cluster, is_control):
    path = await create_stream(cluster, "match", ["v0"]) + "v0/live.m3u8"
    has_backlog = "backlog" in sys.argv and not is_control
    publisher = asyncio.create_task(publish_parts(cluster, "match", ["v0"], range(1000), 0.08 if has_backlog else 0.33))
    await asyncio.sleep(3)
    position = parse_playlist((await cluster.fetch_from_edge("edge-2", path)).get_text()).last_position[0]
    cluster.kill_node("edge-2")
    while parse_playlist((await cluster.fetch_from_edge("edge-1", path)).get_text()).complete_msn_end < position + 19:
        await asyncio.sleep(0.5)
    cluster.start_node("edge-2")
    started_at, reloads = get_time(), []
    assert not (is_control or has_backlog) or await cluster.wait_until_ready(["edge-2"]), "edge-2 is not ready"
    for _ in range(200):
        reloads.append(asyncio.create_task(cluster.fetch_from_edge("edge-2", path)))
        await asyncio.sleep(0.02)
    responses = [response for response in await asyncio.gather(*reloads) if response.is_success]
    publisher.cancel()
    assert responses, "no reload succeeded"
    return [
        f"{response.sent_at - started_at:.2f} s after the start: MEDIA-SEQUENCE {first_msn}, but the viewer is at {position}"
        for response in responses
        if (first_msn := parse_playlist(response.get_text()).first_msn) > position
    ]


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, region_count=2, far_delay_s=0.02)
