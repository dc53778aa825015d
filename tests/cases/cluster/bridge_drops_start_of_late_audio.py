"""The bridge drops audio that begins between two key frames, up to 0.5 s before the second.

Trigger: the audio of an SRT feed begins after 4.3 s, and the video has a key frame every 2 s.
Expected: all of the audio is published, and the video has no gap.
--control: the audio begins 0.2 s before a key frame.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S, AUDIO_PID, AUDIO_START_S = 14, 0x101, 5.8 if IS_CONTROL else 4.3


def run_scenario(cluster: GatewayCluster) -> None:
    packets = parse_transport_stream(encode_feed("mpegts", DURATION_S))
    bridge = start_bridge(cluster, "srt")
    send_srt(BRIDGE_PORT, [item for item in packets if item.pid != AUDIO_PID or item.send_time_s >= AUDIO_START_S])
    tracks = read_bridged_tracks(bridge)
    missing_s, gap_count = DURATION_S - AUDIO_START_S - tracks["audio"].duration_s, tracks["video"].gap_count
    if missing_s > 0.1 or gap_count:
        cluster.add_violation("dropped", f"{missing_s:.2f} s of audio are missing, and the video has {gap_count} gaps")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
