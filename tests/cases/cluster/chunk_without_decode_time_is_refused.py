"""Only the first chunk of each segment has a tfdt box, as ISO/IEC 14496-12 allows and GPAC writes by default.

Expected: all frames are published. --control keeps every tfdt box.
"""

from audit_support import log_event
from cmaf_support import (
    H264_OPTIONS,
    VIDEO_SOURCE,
    count_decoded_frames,
    encode_track,
    fetch_playlist,
    join_fragments,
    list_gateway_errors,
    upload_segments,
)
from gateway_support import IS_CONTROL, GatewayCluster, read_track, run_case


def remove_decode_time(fragment: bytes) -> bytes:
    """A free box of the same size keeps the data offsets valid."""
    return fragment.replace(b"tfdt", b"free", 1)


async def run_scenario(cluster: GatewayCluster) -> None:
    init, fragments = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS}", 12)
    fragments = [
        fragment if IS_CONTROL or index % 6 == 0 else remove_decode_time(fragment)
        for index, fragment in enumerate(fragments)
    ]
    expected_count = count_decoded_frames(init + b"".join(fragments))
    log_event(f"statuses: {await upload_segments(cluster, {'video': (init, join_fragments(fragments, 6))})}")
    segments = await read_track(cluster, "video")
    frame_count = sum(count_decoded_frames(segment.init + segment.body) for segment in segments)
    log_event(
        f"discontinuities: {(await fetch_playlist(cluster, 'video')).splitlines().count('#EXT-X-DISCONTINUITY')}; "
        f"first gateway error: {list_gateway_errors(cluster)[:1]}"
    )
    if frame_count != expected_count:
        cluster.add_violation("lost", f"{frame_count} frames are published, expected {expected_count}")


if __name__ == "__main__":
    run_case(run_scenario)
