"""After a sender sends no frame for over 1 s, its video is withheld up to the next key frame, although nothing is missing.

Promise: with one encoder, everything that reaches a gateway on time is published.
Trigger: an RTMP screen capture sends frames only while the picture changes: continuously for 5 s, and then for 0.4 s of
every 2 s. Every 50th frame is a key frame, and no frame is lost.
Expected: at least 90% of the frames are published.
--control: the pauses last 0.6 s instead of 1.6 s.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv
from support.runner import run_case


def find_violations(cluster):
    video_filter = f",select='lt(t,5)+lt(mod(n,{25 if IS_CONTROL else 50}),10)'"
    tags = parse_flv(encode_feed("flv", 30, video_filter, options="-vsync vfr -tune zerolatency"))
    sent_count = sum(tag.kind == VIDEO_TAG and tag.is_frame for tag in tags)
    bridge = start_bridge(cluster, "rtmp")
    RtmpSender(BRIDGE_PORT).send_tags(tags)
    if (frame_count := count_frames(read_bridged_tracks(bridge), "video")) < 0.9 * sent_count:
        yield f"video: {frame_count} of {sent_count} frames are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
