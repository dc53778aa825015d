"""Every chunk starts with an styp box, as DASH-IF Live Media Ingest recommends: brand cmfs for a segment, and cmfl inside it.

The input has 4 s segments. Expected: the same segments as with --control, which marks only the segments.
"""

import asyncio
import re

from support.boxes import build_box
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import AUDIO_SOURCE, H264_100K_OPTIONS, VIDEO_SOURCE, encode_track
from support.gateway import GatewayCluster, upload_chunks
from support.published import fetch_playlist
from support.runner import run_case


def add_marks(fragments: list[bytes]) -> list[bytes]:
    segment_mark, chunk_mark = (build_box(b"styp", brand, bytes(4), brand) for brand in (b"cmfs", b"cmfl"))
    return [
        (segment_mark if index % 12 == 0 else b"" if IS_CONTROL else chunk_mark) + fragment
        for index, fragment in enumerate(fragments)
    ]


async def run_scenario(cluster: GatewayCluster) -> None:
    video, audio = (
        encode_track(f"{VIDEO_SOURCE} {H264_100K_OPTIONS} -g 30", 16),
        encode_track(f"{AUDIO_SOURCE} -c:a aac", 16),
    )
    uploads = [("both", "video", video, 1 / 3), ("both", "audio", audio, 0.3413), ("radio", "audio", audio, 0.3413)]
    statuses = await asyncio.gather(
        *(
            upload_chunks(cluster, f"Streams({track}.cmf{track[0]})", [init, *add_marks(fragments)], interval_s, stream)
            for stream, track, (init, fragments), interval_s in uploads
        )
    )
    await cluster.wait_until_drained()
    log_event(f"statuses: {statuses}")
    for stream, track, _, _ in uploads:
        playlist = await fetch_playlist(cluster, track, stream)
        durations_s = list(map(float, re.findall(r"#EXTINF:([\d.]+)", playlist)))
        log_event(f"{stream}/{track}: {durations_s}; gaps: {playlist.count('#EXT-X-GAP')}")
        if not durations_s or min(durations_s[:3]) < 3.5:
            cluster.add_violation(
                "duration", f"{stream}/{track} has segments of {durations_s[:3]} s, expected about 4 s"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
