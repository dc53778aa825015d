"""With --ladder, the frame rate of a sender's first seconds limits its whole connection, and further frames are dropped.

Promise: the bridge publishes its input, and docs/bridge.md names no conversion of the frame rate by `--ladder`.
Trigger: an RTMP sender with a variable frame rate sends 6 frames a second for 6 s, as for a static screen or in low
light, and then 30 a second for 14 s.
Expected: at least 90% of the frames are published.
--control: the sender has 30 frames a second from its start.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv
from support.runner import run_case


def find_violations(cluster):
    video_filter = f",fps=30,select='gte(t,{0 if IS_CONTROL else 6})+not(mod(n,5))'"
    tags = parse_flv(
        encode_feed("flv", 20, video_filter, options="-vsync vfr -force_key_frames expr:gte(t,n_forced*2)")
    )
    sent_count = sum(tag.kind == VIDEO_TAG and tag.is_frame for tag in tags)
    bridge = start_bridge(cluster, "rtmp", "--ladder")
    RtmpSender(BRIDGE_PORT).send_tags(tags)
    if (frame_count := count_frames(read_bridged_tracks(bridge), "video")) < 0.9 * sent_count:
        yield f"video: {frame_count} of {sent_count} frames are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
