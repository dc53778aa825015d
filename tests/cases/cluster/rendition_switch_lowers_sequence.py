"""A reload of a rendition that was last loaded 28 s ago lowers the media sequence number of the playing rendition.

Promise: P2b (a delta merged with its base equals the full playlist), and RFC 8216, 6.2.2 (the number never decreases).
Trigger: one HTTP/1.1 viewer plays v0 at the live edge. To prepare a switch, it reloads v1 after the end of its old playlist.
Expected: no playlist of v0 starts before its previous one.
--control: the playlist of v1 is 16 s old.
"""

import asyncio

from audit_support import Client, Publisher, run_audit
from delivery_support import IS_CONTROL, parse_media_playlist

AGE_S = 16 if IS_CONTROL else 28


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    await publisher.prefill_history(30)
    publisher.start()
    await asyncio.sleep(2)
    clients, states = {track: Client(cluster, cluster.ports["edge-1"] + 1) for track in ("v0", "v1")}, {}
    for track in ["v1"] + ["v0"] * (3 * AGE_S) + ["v1"] + ["v0"] * 9:
        directory, (previous_msn, query) = publisher.get_track_path(track), states.get(track, (0, ""))
        response = await clients[track].send_request(f"{directory}live.m3u8{query}")
        assert response.is_success, response.describe()
        playlist = parse_media_playlist(response.body.decode())
        if playlist.media_sequence < previous_msn:
            cluster.add_violation(
                "delta",
                f"{track}/live.m3u8{query} has MEDIA-SEQUENCE:{playlist.media_sequence}; its base starts at {previous_msn}",
            )
        hint_index = int(playlist.hint[1:-4])
        states[track] = playlist.media_sequence, f"?_HLS_msn={hint_index // 6}&_HLS_part={hint_index % 6}&_HLS_skip=YES"


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
