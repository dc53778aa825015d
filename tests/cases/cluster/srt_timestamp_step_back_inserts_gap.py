"""A step back of an SRT feed's clock by under 10 s becomes that much invented silence, with gaps in the video.

Promise: only missing media becomes gaps.
Trigger: 10 s into one connection, the PCR, PTS and DTS of all PIDs step back by 8 s, as at a switch to another encoder.
No media is missing, and it arrives in real time.
Expected: the published audio is at most 2 s longer than the 24 s that were sent, and the video has at most one gap.
--control: the clock steps back by 500 s.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, is_clear_refusal, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt


def find_violations(cluster):
    packets = parse_transport_stream(encode_feed("mpegts", 24, options="-pes_payload_size 0 -output_ts_offset 1000"))
    for packet in packets:
        if packet.send_time_s >= 10:
            packet.shift_timestamps(-500 if IS_CONTROL else -8)
    bridge = start_bridge(cluster, "srt")
    stayed_connected = send_srt(BRIDGE_PORT, packets)
    tracks = read_bridged_tracks(bridge)
    if is_clear_refusal(bridge, stayed_connected):
        return
    if tracks["audio"].duration_s > 26:
        yield f"audio: {tracks['audio'].duration_s:.1f} s are published for 24 s of input"
    if tracks["video"].gap_count > 1:
        yield f"video: {tracks['video'].gap_count} segments are gaps"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
