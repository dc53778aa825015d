"""EXT-X-DISCONTINUITY-SEQUENCE falls back to 0 when an idle stream's segments have expired.

Promise: P2b (a number always has the same discontinuity count). The HLS draft (6.2.2) forbids a decrease too.
Trigger: a stream with 2 discontinuities and a short window is idle for longer than its window, and then continues.
Expected: the discontinuity sequence never decreases, and one EXT-X-MEDIA-SEQUENCE always has the same one.
A 503 in place of the empty playlist is also accepted. With --control, the stream is idle for only 2 s.
"""

from audit_support import *
from delivery_support import *


async def run_scenario(cluster) -> None:
    writer = StreamWriter(
        cluster, "final", ["v0"], target_duration_s=1, part_target_s=0.25, segment_duration_us=1_000_000, window_s=4
    )
    await writer.create_stream()
    for msn in range(2):
        await writer.put_segments(["v0"], [msn])
        await writer.send_checked("/discontinuity", "POST")
    await writer.put_segments(["v0"], range(2, 10))
    headers = []

    async def record_header() -> None:
        response = await cluster.fetch_from_edge("edge-1", writer.get_track_path("v0") + "live.m3u8")
        if response.status != 503:
            playlist = parse_media_playlist(response.body.decode())
            headers.append((playlist.media_sequence, playlist.discontinuity_sequence))

    await record_header()
    await asyncio.sleep(2 if IS_CONTROL else 12)
    await record_header()
    await writer.put_segments(["v0"], [10])
    await record_header()
    sequences = [sequence for _, sequence in headers]
    if sequences != sorted(sequences):
        cluster.add_violation(
            "identity", f"(MEDIA-SEQUENCE, DISCONTINUITY-SEQUENCE) of successive playlists: {headers}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
