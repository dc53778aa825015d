"""One wrong timestamp shifts the bridge's video against its audio for seconds, and then starts a new run.

Trigger: one video frame of an SRT feed is `error_s` (1.2) off. With `step_s`, all timestamps from that frame on are off.
`--control` changes none.
Expected: the video has every frame, the feed's duration and no discontinuity.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S, FRAME_RATE, VIDEO_PID, WRONG_FRAME_INDEX = 14, 25, 0x100, 130


def run_scenario(cluster: GatewayCluster) -> None:
    packets = parse_transport_stream(encode_feed("mpegts", DURATION_S))
    frames = [packet for packet in packets if packet.pid == VIDEO_PID and packet.list_timestamp_offsets()]
    if step_s := get_option("step_s", 0.0):
        for packet in packets:
            packet.shift_timestamps(step_s * (packet.send_time_s >= frames[WRONG_FRAME_INDEX].send_time_s))
    elif not IS_CONTROL:
        frames[WRONG_FRAME_INDEX].shift_timestamps(get_option("error_s", 1.2))
    bridge = start_bridge(cluster, "srt")
    send_srt(BRIDGE_PORT, packets)
    video = read_bridged_tracks(bridge)["video"]
    result = (video.count_decoded_frames(), round(video.duration_s, 1), len(video.periods))
    if result != (FRAME_RATE * DURATION_S, DURATION_S, 1):
        cluster.add_violation("shifted", f"the frame count, the duration and the period count are {result}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
