"""An edge forgets a trailing viewer that uses one connection for each request, which then skips segments.

Promise: P2a.
Trigger: no fault. One HTTP/1.1 viewer with a CMCD session starts at the third segment of its playlist, reloads every
second, and loads one 2 s segment every 4 s, as on a slow link. It closes its connection after each response.
Expected: each playlist lists the viewer's next segment. With --control, the viewer keeps its connection.
--no-session omits the CMCD session.
"""

from audit_support import *

DURATION_S = 36


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1, part_bytes=300)
    await publisher.create_stream()
    await publisher.prefill_history(272)
    publisher.start()
    await asyncio.sleep(2)
    client = Client(cluster, cluster.ports["edge-1"] + 1)
    headers = {} if "--no-session" in sys.argv else {"CMCD-Session": 'sid="viewer-1"'}

    async def fetch_file(name: str) -> bytes:
        response = await client.send_request(publisher.get_track_path("v0") + name, headers=headers)
        if "--control" not in sys.argv:
            client.close()
        assert response.is_success, f"{name}: {response.describe()}"
        return response.body

    playlist_name, next_msn = await publisher.fetch_playlist_name(), None
    for second in range(DURATION_S):
        playlist = parse_playlist((await fetch_file(playlist_name)).decode())
        cluster.counts["playlists"] += 1
        next_msn = playlist.first_msn + 2 if next_msn is None else next_msn
        if playlist.first_msn > next_msn:
            message = (
                f"after {second} s the viewer needs segment {next_msn}, but the playlist starts at {playlist.first_msn}"
            )
            cluster.add_violation("gap", message)
            return
        if second % 4 == 0:
            await fetch_file(f"s{next_msn}.m4s")
            next_msn += 1
        await asyncio.sleep(1)


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
