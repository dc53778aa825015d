"""An RTMP sender's slices of one picture become separate samples, so decoders show a corrupt picture.

Promise: H.264 is copied, and unusable input disconnects the sender and logs the cause.
Trigger: each picture has two slices, and the sender writes one message for each NAL unit, all with the picture's
timestamp, as simple camera and phone libraries do.
Expected: the published video decodes to the sender's pictures, or the sender is disconnected with a logged cause.
--control: each picture is one message.
"""

import re
from dataclasses import replace

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import DecodableTrack, encode_feed, is_clear_refusal, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv, split_nal_units
from support.runner import run_case


def list_checksums(track: DecodableTrack) -> list[bytes]:
    return re.findall(rb"(?m)^0,.*(0x\w+)$", track.decode_media("-an -vsync passthrough -enc_time_base -1 -f framecrc"))


def find_violations(cluster):
    source, tags = encode_feed("flv", 10, options="-x264-params slices=2"), []
    for tag in parse_flv(source):
        if tag.kind == VIDEO_TAG and tag.is_frame and not IS_CONTROL:
            tags += [replace(tag, payload=tag.payload[:5] + unit) for unit in split_nal_units(tag)]
        else:
            tags.append(tag)
    bridge = start_bridge(cluster, "rtmp")
    stayed_connected = RtmpSender(BRIDGE_PORT).send_tags(tags)
    tracks = read_bridged_tracks(bridge)
    if is_clear_refusal(bridge, stayed_connected):
        return
    expected_checksums, checksums = set(list_checksums(DecodableTrack([source]))), list_checksums(tracks["video"])
    if wrong_count := sum(checksum not in expected_checksums for checksum in checksums):
        yield f"video: {wrong_count} of {len(checksums)} decoded pictures are none of the sender's {len(expected_checksums)}"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
