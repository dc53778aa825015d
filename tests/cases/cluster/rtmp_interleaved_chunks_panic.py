"""An audio chunk between two chunks of a video message makes the bridge's RTMP task panic.

Promise: the bridge publishes RTMP input, and the log names the cause of a disconnection.
Trigger: the sender interleaves its two chunk streams, which is the purpose of chunking in RTMP (section 5.3).
Expected: all frames are published and can be decoded.
--control: each message's chunks are consecutive.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv
from support.runner import run_case


def find_violations(cluster):
    tags = parse_flv(encode_feed("flv", 10))
    bridge = start_bridge(cluster, "rtmp")
    sender, writes, remaining_chunks = RtmpSender(BRIDGE_PORT, chunk_size=512), [], []
    for tag in tags:
        chunks = sender.build_tag_chunks(tag)
        if tag.kind == VIDEO_TAG and not IS_CONTROL:
            chunks, remaining_chunks = remaining_chunks + chunks[:1], chunks[1:]
        else:
            chunks, remaining_chunks = chunks + remaining_chunks, []
        writes.append((tag.send_time_s, b"".join(chunks)))
    sender.send_writes(writes + [(tags[-1].send_time_s, b"".join(remaining_chunks))])
    tracks = read_bridged_tracks(bridge)
    if "panicked" in bridge.read_log():
        yield "the bridge's log has a panic"
    if (frame_count := count_frames(tracks, "video")) < 250:
        yield f"video: {frame_count} of 250 frames are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
