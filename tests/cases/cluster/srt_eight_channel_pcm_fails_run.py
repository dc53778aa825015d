"""An SRT feed with 8 channels of SMPTE 302M audio publishes nothing, not even its video.

Promise: other audio is encoded as AAC, up to 384 kbit/s.
Trigger: the feed has H.264 and one SMPTE 302M track with 8 channels, the uncompressed audio of contribution encoders.
Expected: the video is published, and the audio is either published or left out with a warning.
--control: the track has 2 channels.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, get_duration_s, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt


def find_violations(cluster):
    options = f"-c:a s302m -strict -2 -sample_fmt s16 -ac {2 if IS_CONTROL else 8}"
    bridge = start_bridge(cluster, "srt")
    send_srt(BRIDGE_PORT, parse_transport_stream(encode_feed("mpegts", 16, options=options)))
    tracks = read_bridged_tracks(bridge)
    if (frame_count := count_frames(tracks, "video")) < 300:
        yield f"video: {frame_count} of 400 frames are published"
    if get_duration_s(tracks, "audio") < 12 and not bridge.list_problems():
        yield "the audio is missing without a warning"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
