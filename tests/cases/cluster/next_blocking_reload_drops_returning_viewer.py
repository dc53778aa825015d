"""A returning viewer's long playlist lasts for one reload, so a player with blocking reloads still skips media.

Promise: P2a (no gap; a jump to live after a stall is one).
Trigger: the edge is cut off while 50 s of media are published. The viewer stays on one connection. As the HLS draft
specifies, each reload asks for the part after the last one listed. It downloads one segment per reload, which is
6 times real time. `--control` sends plain reloads after the outage.
Expected: every playlist has the viewer's next segment.
"""

from history_support import *


async def run_scenario(cluster, is_control):
    directory = await publish_history(cluster, "match", 20, 1000) + "v0/"
    client, indices = Http1Client(cluster.ports["edge-1"] + 1), iter(range(120, 1000))

    async def publish_parts(part_count: int, interval_s: float) -> None:
        for _ in range(part_count):
            index = next(indices)
            path = f"match/tracks/v0/parts/{format_position(index)}"
            assert (await cluster.send_ingest(path, body=create_body(index, 1000))).is_success
            await asyncio.sleep(interval_s)

    async def reload_playlist(previous: Playlist | None) -> Playlist:
        msn, part = divmod(previous.hint_index, 6) if previous else (0, 0)
        query = f"?_HLS_msn={msn}&_HLS_part={part}" if previous and not is_control else ""
        response = await client.send_request(f"{directory}live.m3u8{query}")
        assert response.is_success and response.is_new_connection == (not previous), response.describe()
        return parse_playlist(response.get_text())

    playlist = await reload_playlist(None)
    next_msn = playlist.complete_msn_end
    for is_silent in (True, False):
        for shield in cluster.shields:
            cluster.set_link(("edge-1", shield), "is_silent", [is_silent] * 2)
        await publish_parts(150 if is_silent else 6, 0.32)
    for _ in range(20):
        playlist, _ = await asyncio.gather(reload_playlist(playlist), publish_parts(1, 0.32))
        log_event(f"the viewer needs segment {next_msn}, and the playlist starts at {playlist.first_msn}")
        if playlist.first_msn > next_msn:
            return [f"the viewer skips {playlist.first_msn - next_msn} segments"]
        assert (await client.send_request(f"{directory}s{next_msn}.m4s")).is_success
        next_msn += 1
    return []


if __name__ == "__main__":
    run_case(run_scenario, edge_count=1)
