"""A healthy viewer that returns to an edge with a plain reload gets a lower media sequence number.

Promise: RFC 8216, 6.2.2 (the number never decreases).
Trigger: an HTTP/2 viewer plays at edge-1, then for 45 s at edge-2, and then at edge-1 again. It never trails. Its
connection to edge-1 stays open for steering requests, as that of every steered player does.
Expected: no playlist starts before the previous one.
--control: the viewer opens a new connection to edge-1.
"""

import asyncio

from audit_support import Client, Publisher, get_time, log_event, run_audit
from delivery_support import IS_CONTROL, parse_media_playlist


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(30)
    publisher.start()
    await asyncio.sleep(2)
    directory = publisher.get_track_path("v0")
    clients = [Client(cluster, cluster.ports[edge], use_http2=True) for edge in cluster.edges]
    previous_msn, query = 0, ""
    for edge_index, duration_s in ((0, 4), (1, 45), (0, 4)):
        client, deadline = clients[edge_index], get_time() + duration_s
        query = ""
        if IS_CONTROL:
            client.close()
        while get_time() < deadline:
            response = await client.send_request(f"{directory}live.m3u8{query}")
            assert response.is_success, response.describe()
            playlist = parse_media_playlist(response.body.decode())
            if playlist.media_sequence < previous_msn:
                cluster.add_violation(
                    "delta",
                    f"live.m3u8{query} has MEDIA-SEQUENCE:{playlist.media_sequence} and "
                    f"SKIPPED-SEGMENTS={playlist.skipped_count}; its base starts at {previous_msn}",
                )
            previous_msn, hint_index = playlist.media_sequence, int(playlist.hint[1:-4])
            query = f"?_HLS_msn={hint_index // 6}&_HLS_part={hint_index % 6}&_HLS_skip=YES"
            assert (await client.send_request(f"{directory}p{hint_index - 1}.m4s")).is_success
            assert (await clients[1 - edge_index].send_request("/live/final/steering.json")).is_success
        log_event(f"{cluster.edges[edge_index]}: the last playlist starts at {previous_msn}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1)
