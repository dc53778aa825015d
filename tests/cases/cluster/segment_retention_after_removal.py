"""A segment gets 404 sooner after its removal from the playlist than HLS allows.

Usage: segment_retention_after_removal.py [--control]
Promise: RFC 8216 section 6.2.2. A removed segment stays available for its duration plus that of the longest playlist that
contained it. P3a: a GET for a file that a playlist has named does not get 404.
Trigger: plain use of a stream with window_s=30. A client fetches a segment up to 30 s after it has left live.m3u8.
Expected: the segment's bytes.
--control uses window_s=7200.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1, window_s=7200 if IS_CONTROL else 30)
    await publisher.create_stream()
    publisher.start()
    directory, msn, playlist_duration_s = publisher.get_track_path("v0"), 1, 0

    async def is_removed() -> bool:
        nonlocal playlist_duration_s
        playlist = parse_playlist((await cluster.fetch_from_edge("edge-1", directory + "live.m3u8")).body.decode())
        playlist_duration_s = max(playlist_duration_s, 2 * len(playlist.segments) * (msn in playlist.segments))
        return playlist.first_msn > msn

    assert await wait_until(is_removed, 50) and playlist_duration_s, f"segment {msn} was not listed and then removed"
    removed_at = get_time()
    while get_time() < removed_at + playlist_duration_s:
        response = await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")
        if response.status in (404, 410):
            return cluster.add_violation(
                "retention",
                f"s{msn}.m4s gets {response.status} {get_time() - removed_at:.1f} s after its removal "
                f"from a playlist of {playlist_duration_s} s; expected {playlist_duration_s + 2} s or more",
            )
        await asyncio.sleep(0.5)


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
