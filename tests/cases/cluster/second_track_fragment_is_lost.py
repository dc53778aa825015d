"""A moof box has two traf boxes of the same track, which ISO/IEC 14496-12 allows and CMAF forbids.

The gateway reads only the first. Expected: each request either gets an error, or all its samples are published.
--control sends the same samples with one traf box in each moof box.
"""

import struct

from audit_support import log_event
from cmaf_support import (
    H264_OPTIONS,
    VIDEO_SOURCE,
    count_decoded_frames,
    edit_boxes,
    encode_track,
    join_fragments,
    list_boxes,
    list_gateway_errors,
    upload_segments,
)
from gateway_support import IS_CONTROL, GatewayCluster, build_box, read_track, run_case


def merge_fragments(fragments: list[bytes]) -> bytes:
    """Returns one moof box with the traf box of each fragment, and one mdat box."""
    payloads = [list_boxes(fragment, b"mdat")[0] for fragment in fragments]
    header = build_box(b"mfhd", list_boxes(fragments[0], b"mfhd")[0])
    trafs = [build_box(b"traf", list_boxes(fragment, b"traf")[0]) for fragment in fragments]
    data_offset = len(build_box(b"moof", header, *trafs)) + 8
    for index, payload in enumerate(payloads):
        trafs[index] = edit_boxes(
            trafs[index], b"trun", lambda content: content[:8] + struct.pack(">I", data_offset) + content[12:]
        )
        data_offset += len(payload)
    return build_box(b"moof", header, *trafs) + build_box(b"mdat", *payloads)


async def run_scenario(cluster: GatewayCluster) -> None:
    init, short_fragments = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS}", 12, fragment_us=333_000)
    long_fragments = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS}", 12, fragment_us=1_000_000)[1]
    segments = join_fragments(short_fragments, 6)
    # Segment 3 exceeds the part target, so the gateway rewrites it.
    segments[3] = b"".join(long_fragments[6:8]) if IS_CONTROL else merge_fragments(long_fragments[6:8])
    expected_count = count_decoded_frames(init + b"".join(segments))
    statuses = await upload_segments(cluster, {"video": (init, segments)})
    frame_count = sum(
        count_decoded_frames(segment.init + segment.body) for segment in await read_track(cluster, "video")
    )
    log_event(
        f"statuses: {statuses}; {frame_count} of {expected_count} frames; gateway errors: {list_gateway_errors(cluster)[:1]}"
    )
    if set(statuses["video"]) == {200} and frame_count != expected_count:
        cluster.add_violation(
            "lost", f"all requests got 200, but {frame_count} of {expected_count} frames are published"
        )


if __name__ == "__main__":
    run_case(run_scenario)
