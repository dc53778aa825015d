"""After an RTMP sender changes only its picture parameter set inside a frame, browsers cannot decode any later GOP.

Trigger: at 10 s the encoder is reconfigured to another quality. Its next key frame has the same SPS and a new PPS, and it sends no
new sequence header. Later key frames have no parameter sets. The stream is valid, and ffmpeg decodes all of it.
Expected: each published segment decodes with its own initialization section, as it does for the same feed by SRT.
--control: the sender also sends a sequence header.
"""

import asyncio

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import capture_ffmpeg, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, log_event, require_condition
from support.gateway import GatewayCluster
from support.published import probe_frames, read_track
from support.rtmp import VIDEO_TAG, RtmpSender, Tag, parse_flv
from support.runner import run_case


def encode_tags(quality: int) -> list[Tag]:
    options = f"-c:v libx264 -preset ultrafast -coder 1 -pix_fmt yuv420p -g 60 -sc_threshold 0 -crf {quality}"
    return parse_flv(capture_ffmpeg(f"-f lavfi -i testsrc2=s=160x90:r=30:d=10 {options} -f flv -"))


def split_parameter_sets(header: Tag) -> tuple[bytes, bytes]:
    sequence_end = 13 + int.from_bytes(header.payload[11:13], "big")
    picture_end = sequence_end + 3 + int.from_bytes(header.payload[sequence_end + 1 : sequence_end + 3], "big")
    return header.payload[13:sequence_end], header.payload[sequence_end + 3 : picture_end]


def find_violations(cluster: GatewayCluster):
    first_tags, second_tags = encode_tags(23), encode_tags(35)
    old_sets, new_sets = split_parameter_sets(first_tags[0]), split_parameter_sets(second_tags[0])
    require_condition(old_sets[0] == new_sets[0] and old_sets[1] != new_sets[1], "only the PPS must differ")
    key_frame = next(tag for tag in second_tags if tag.kind == VIDEO_TAG and tag.is_frame)
    units = b"".join(len(unit).to_bytes(4, "big") + unit for unit in new_sets)
    key_frame.payload = key_frame.payload[:5] + units + key_frame.payload[5:]
    for tag in second_tags:
        tag.timestamp_ms += 10_000
        tag.send_time_s += 10
    bridge = start_bridge(cluster, "rtmp")
    RtmpSender(BRIDGE_PORT).send_tags(first_tags + [tag for tag in second_tags if IS_CONTROL or tag.is_frame])
    read_bridged_tracks(bridge)
    segments = [segment for segment in asyncio.run(read_track(cluster, "video")) if not segment.is_gap]
    require_condition(len(segments) >= 9, f"only {len(segments)} segments are published")
    broken_msns = [segment.msn for segment in segments if probe_frames(segment)[1]]
    log_event(f"segments with decoding errors: {broken_msns} of {len(segments)}")
    if broken_msns:
        yield f"segments {broken_msns} do not decode with their initialization section"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
