"""After `livetier recover` has returned, a running edge passes the read barrier with the timeline that was lost.

Usage: recovery_lists_lost_parts.py [--control]
Promises: P3a (a named part is fetchable), PB-8 (a plain reload reflects all earlier commits) and P2c (no step back).
Trigger: origin-3 is cut off while the other two acknowledge 12 parts. Both lose their disks, and the operator recovers.
Expected: each playlist that is requested after the recovery gets 503, or names only parts that the origins still have.
--control does not cut off origin-3, so the recovery loses nothing.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(3)
    await asyncio.sleep(1)
    if not IS_CONTROL:
        cluster.set_links(cluster.origins[:2], ["origin-3"], LINK_RESET)
    for _ in range(12):
        assert await publisher.publish_part("v0")
    await asyncio.sleep(1)
    path = publisher.get_track_path("v0") + "live.m3u8"
    for edge in cluster.edges:
        assert (await cluster.fetch_from_edge(edge, path)).is_success, f"{edge} does not serve the stream"
    cluster.restart_nodes(cluster.origins[:2], wipe=True)
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.sleep(3)
    status, output = await run_command(cluster, "recover", "--accept-data-loss")
    assert status == 0, f"recover exited with {status}: {output}"
    recovered_at, state = get_time(), await fetch_stream_state(cluster)
    next_position = state["tracks"][0]["next_msn"] * PARTS_PER_SEGMENT + state["tracks"][0]["next_part"]

    async def poll_playlist(edge: str) -> None:
        wrong_times_s = []
        while get_time() < recovered_at + 6:
            response = await cluster.fetch_from_edge(edge, path)
            cluster.counts[f"status {response.status}"] += 1
            if response.is_success and parse_playlist(response.body.decode()).last_position >= next_position:
                wrong_times_s.append(response.finished_at - recovered_at)
            await asyncio.sleep(0.02)
        if wrong_times_s:
            cluster.add_violation(
                "lost parts listed",
                f"{edge}: {len(wrong_times_s)} playlists name positions from {next_position} on, "
                f"{wrong_times_s[0]:.2f} to {wrong_times_s[-1]:.2f} s after the recovery",
            )

    await asyncio.gather(*map(poll_playlist, cluster.edges))


if __name__ == "__main__":
    run_audit(run_scenario)
