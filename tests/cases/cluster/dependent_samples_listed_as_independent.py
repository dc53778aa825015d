"""Video whose sample flags mark inter frames only by sample_depends_on=1 is taken for all key frames.

The encoder's key frame interval is 4 s, and it sends one long request. Expected: every part with INDEPENDENT=YES and
every segment decodes by itself. --control also sets sample_is_non_sync_sample.
"""

import struct

from audit_support import log_event
from cmaf_support import (
    H264_OPTIONS,
    VIDEO_SOURCE,
    count_decoded_frames,
    edit_boxes,
    encode_track,
    fetch_playlist,
    fetch_text,
    list_gateway_errors,
    upload_chunks,
)
from gateway_support import IS_CONTROL, GatewayCluster, read_track, run_case

NON_SYNC_FLAGS, DEPENDENT_FLAGS = struct.pack(">I", 0x01010000), struct.pack(">I", 0x01000000)


def clear_non_sync_flag(fragment: bytes) -> bytes:
    """ffmpeg states the flags of inter frames as the default in the last field of tfhd."""
    return edit_boxes(
        fragment, b"tfhd", lambda content: content[:-4] + content[-4:].replace(NON_SYNC_FLAGS, DEPENDENT_FLAGS)
    )


async def run_scenario(cluster: GatewayCluster) -> None:
    init, fragments = encode_track(f"{VIDEO_SOURCE} {H264_OPTIONS} -g 120", 17)
    fragments = fragments if IS_CONTROL else list(map(clear_non_sync_flag, fragments))
    log_event(f"upload status: {await upload_chunks(cluster, 'video.cmfv', [init, *fragments], 1 / 6)}")
    await cluster.wait_until_drained()
    playlist, segments = await fetch_playlist(cluster, "video"), await read_track(cluster, "video")
    frame_counts = [count_decoded_frames(segment.init + segment.body) for segment in segments]
    part_count, independent_count = playlist.count("#EXT-X-PART:"), playlist.count("INDEPENDENT=YES")
    declares_independence = "#EXT-X-INDEPENDENT-SEGMENTS" in await fetch_text(cluster, "master.m3u8")
    log_event(
        f"frames that each segment decodes alone: {frame_counts}; EXT-X-INDEPENDENT-SEGMENTS={declares_independence}; "
        f"gateway errors: {list_gateway_errors(cluster)}"
    )
    if independent_count > part_count // 12 + 1:
        cluster.add_violation(
            "independent", f"{independent_count} of {part_count} parts have INDEPENDENT=YES, expected 1 in 12"
        )
    if 0 in frame_counts:
        cluster.add_violation("undecodable", f"{frame_counts.count(0)} of {len(segments)} segments have no key frame")


if __name__ == "__main__":
    run_case(run_scenario)
