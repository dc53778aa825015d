"""An RTMP sender is refused because of a value in `onMetaData`, which the bridge does not use.

Promise: the bridge publishes RTMP input, and only drops its data.
Trigger: `onMetaData` has a `creationdate` of the AMF0 type Date.
Expected: all frames are published.
--control: `creationdate` is a string.
"""

import struct

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import DATA_TAG, RtmpSender, Tag, encode_amf, parse_flv
from support.runner import run_case


def find_violations(cluster):
    creation_date = "2020-01-01" if IS_CONTROL else b"\x0b" + struct.pack(">dh", 1577836800000, 0)
    metadata = encode_amf("@setDataFrame", "onMetaData", {"width": 160, "height": 90, "creationdate": creation_date})
    tags = [Tag(DATA_TAG, 0, metadata, 0), *parse_flv(encode_feed("flv", 8))]
    bridge = start_bridge(cluster, "rtmp")
    RtmpSender(BRIDGE_PORT).send_tags(tags)
    if (frame_count := count_frames(read_bridged_tracks(bridge), "video")) < 200:
        yield f"video: {frame_count} of 200 frames are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
