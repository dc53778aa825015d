"""A viewer that resumes after 29 s lowers the media sequence number of a healthy viewer with the same address.

Promise: P2b (a delta merged with its base equals the full playlist), and RFC 8216, 6.2.2 (the number never decreases).
Trigger: two HTTP/1.1 viewers share an address. One sends nothing for 29 s, and then repeats its blocking reload.
Expected: no playlist of the other viewer, which stays at the live edge, starts before its previous one.
--control: the pause lasts 16 s.
"""

import asyncio

from audit_support import Client, Publisher, log_event, run_audit
from delivery_support import IS_CONTROL, parse_media_playlist

PAUSE_S = 16 if IS_CONTROL else 29


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(30)
    publisher.start()
    await asyncio.sleep(2)
    directory = publisher.get_track_path("v0")

    async def play_stream(reload_count: int, pause_s: float) -> None:
        client, previous_msn, query = Client(cluster, cluster.ports["edge-1"] + 1), 0, ""
        paused_msn = 0
        for reload_index in range(reload_count):
            await asyncio.sleep(pause_s if reload_index == 6 else 0)
            response = await client.send_request(f"{directory}live.m3u8{query}")
            assert response.is_success, response.describe()
            playlist = parse_media_playlist(response.body.decode())
            if playlist.media_sequence < previous_msn:
                cluster.add_violation(
                    "delta",
                    f"pause_s={pause_s}: live.m3u8{query} has MEDIA-SEQUENCE:{playlist.media_sequence} and "
                    f"SKIPPED-SEGMENTS={playlist.skipped_count}; its base starts at {previous_msn}",
                )
            previous_msn, hint_index = playlist.media_sequence, int(playlist.hint[1:-4])
            query = f"?_HLS_msn={hint_index // 6}&_HLS_part={hint_index % 6}&_HLS_skip=YES"
            if pause_s and reload_index == 6:
                for msn in range(paused_msn, paused_msn + 3):
                    assert (await media_clients[pause_s].send_request(f"{directory}s{msn}.m4s")).is_success
                    await asyncio.sleep(2)
                break
            paused_msn = hint_index // 6
            assert (await media_clients[pause_s].send_request(f"{directory}p{hint_index - 1}.m4s")).is_success
        log_event(f"pause_s={pause_s}: the last playlist starts at {previous_msn}")

    media_clients = {pause_s: Client(cluster, cluster.ports["edge-1"] + 1) for pause_s in (0, PAUSE_S)}
    await asyncio.gather(play_stream(3 * (PAUSE_S + 9), 0), play_stream(7, PAUSE_S))


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
