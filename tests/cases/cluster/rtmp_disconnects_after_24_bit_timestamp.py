"""An RTMP sender is disconnected when its timestamps pass 0xFFFFFF ms, after 4 h 39 min.

Promise: the bridge publishes RTMP input.
Trigger: the sender uses type 0 headers, and has no extended timestamp in the type 3 chunks that continue a message.
That is the form of the 2009 specification. Its timestamps begin 6 s before the limit.
Expected: all frames are published.
--control: the type 3 chunks repeat the extended timestamp, as in the 2012 specification.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import RtmpSender, parse_flv
from support.runner import run_case


def find_violations(cluster):
    tags = parse_flv(encode_feed("flv", 12))
    for tag in tags:
        tag.timestamp_ms += 0xFFFFFF - 6000
    bridge = start_bridge(cluster, "rtmp")
    RtmpSender(BRIDGE_PORT, chunk_size=512, repeats_extended_timestamp=IS_CONTROL).send_tags(tags)
    if (frame_count := count_frames(read_bridged_tracks(bridge), "video")) < 300:
        yield f"video: {frame_count} of 300 frames are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
