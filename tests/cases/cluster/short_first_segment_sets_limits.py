"""An epoch-locked encoder starts in mid-segment, so its first segment is short. All later ones have the configured length.

Expected: every video segment starts with a key frame, and audio is cut within 0.25 s of the video.
--control sends a first segment of the full length.
"""

import asyncio
import itertools
import re

from audit_support import log_event
from cmaf_support import H264_OPTIONS, VIDEO_SOURCE, count_decoded_frames, encode_track, fetch_playlist, upload_chunks
from gateway_support import IS_CONTROL, GatewayCluster, build_box, read_track, run_case
from run_names import create_run_path

# stream -> (segment duration, duration of the first segment), in seconds
STREAMS = {"two": (2, 0.8), "six": (6, 1.2)}


async def check_stream(cluster: GatewayCluster, stream: str, segment_s: float, first_s: float) -> None:
    ends_s = [first_s + index * segment_s for index in range(1 + 24 // segment_s)]
    key_frames = f"-g 999 -force_key_frames {','.join(map(str, ends_s))}"
    video = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS} {key_frames}", ends_s[-1], fragment_us=400_000)
    audio = encode_track("-f lavfi -i sine=r=64000 -c:a aac", ends_s[-1], fragment_us=400_000)
    run_path = create_run_path(stream)
    mark = build_box(b"styp", b"cmfs", bytes(4))
    bounds = [0, *(round(end_s / 0.4) for end_s in ends_s)]

    async def upload_track(name: str, init: bytes, fragments: list[bytes]) -> set[int]:
        statuses = {(await cluster.upload_file(run_path, f"{name}/init.mp4", init)).status}
        for number, (start, end) in enumerate(itertools.pairwise(bounds), 1):
            await asyncio.sleep(0.4)
            statuses.add(
                await upload_chunks(
                    cluster,
                    f"{name}/{number}.m4s",
                    [mark + fragments[start], *fragments[start + 1 : end]],
                    0.4,
                    run_path,
                )
            )
        return statuses

    statuses = await asyncio.gather(upload_track("video", *video), upload_track("audio", *audio))
    await cluster.wait_until_drained()
    playlists = {track: await fetch_playlist(cluster, track, stream) for track in ("video", "audio")}
    durations_s = {track: list(map(float, re.findall(r"#EXTINF:([\d.]+)", text))) for track, text in playlists.items()}
    target = re.search(r"TARGETDURATION:(\d+)", playlists["video"])[1]
    log_event(f"{stream}: statuses {statuses}; TARGETDURATION:{target}; {durations_s}")
    frame_counts = [
        count_decoded_frames(segment.init + segment.body) for segment in await read_track(cluster, "video", stream)
    ]
    if 0 in frame_counts:
        cluster.add_violation(
            "undecodable", f"{stream}: {frame_counts.count(0)} of {len(frame_counts)} video segments have no key frame"
        )
    count = min(map(len, durations_s.values()))
    distance_s = max(abs(sum(durations_s["video"][:end]) - sum(durations_s["audio"][:end])) for end in range(count))
    if distance_s > 0.25:
        cluster.add_violation(
            "alignment", f"{stream}: audio and video segments of one number start up to {distance_s:.2f} s apart"
        )


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        *(
            check_stream(cluster, stream, segment_s, segment_s if IS_CONTROL else first_s)
            for stream, (segment_s, first_s) in STREAMS.items()
        )
    )


if __name__ == "__main__":
    run_case(run_scenario)
