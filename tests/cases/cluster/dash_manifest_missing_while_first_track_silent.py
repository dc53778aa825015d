"""PB-20, IN-13: the MPD spans the window, and one silent track does not stop the others.

Trigger: a stream has two video tracks, and the encoder of the first never sends a part. The origins pad
it with gaps. `--control` leaves the second track silent instead.
Expected: `manifest.mpd` gets 200 and lists the track that has media, while live and after the end.
The bug: it gets 503 `hold_timeout` while live, and 404 after the end. HLS serves the track.
"""

import asyncio
import sys

from audit_support import Publisher, log_event, run_audit


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    track = "v0" if "--control" in sys.argv else "v1"
    publisher.tracks = [track]
    publisher.start()
    await asyncio.sleep(12)

    async def check_manifest(label: str) -> None:
        playlist = await cluster.fetch_from_edge("edge-1", publisher.get_track_path(track) + "dvr.m3u8")
        if not playlist.is_success:
            raise RuntimeError(f"{label}: dvr.m3u8 of {track}: {playlist.describe()}")
        manifest = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
        log_event(
            f"{label}: dvr.m3u8 lists {playlist.body.count(b'#EXTINF')} segments; manifest.mpd {manifest.describe()}"
        )
        if not manifest.is_success or f'<Representation id="{track}"'.encode() not in manifest.body:
            cluster.add_violation("manifest", f"{label}: no MPD lists {track}")

    await check_manifest("live")
    await publisher.stop()
    await publisher.send_ingest("/end", "POST")
    await asyncio.sleep(1)
    await check_manifest("ended")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
