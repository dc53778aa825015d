"""The bridge publishes no video if the first slice of each key frame is in a PES packet without a timestamp.

Trigger: an SRT feed puts the delimiter and the parameter sets of each key frame into one PES packet, which has the access
unit's timestamp, and the slices into the next, which has none. H.222.0 allows that, and ffmpeg decodes every frame.
Expected: every frame is published.
--control: both PES packets have the timestamp.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import DecodableTrack, count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, log_event, require_condition
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import Packet, parse_transport_stream, send_srt

DURATION_S, VIDEO_PID, PAYLOAD_BYTES = 14, 0x100, 184
IDR_START_CODE, EMPTY_PES_HEADER = b"\0\0\1\x65", b"\0\0\1\xe0\0\0\x80\0\0"


def split_key_frames(packets: list[Packet]) -> list[Packet]:
    output, units, counter = [packet for packet in packets if packet.pid != VIDEO_PID], [], 0
    for packet in packets:
        if packet.pid == VIDEO_PID and packet.data[3] & 0x10:
            units += [(packet.send_time_s, bytearray())] * bool(packet.data[1] & 0x40)
            units[-1][1].extend(packet.data[4 + (packet.data[4] + 1 if packet.data[3] & 0x20 else 0) :])
    for send_time_s, unit in units:
        head, start_code, slices = unit.partition(IDR_START_CODE)
        header = unit[: 9 + unit[8]] if IS_CONTROL else EMPTY_PES_HEADER
        for pes in [head, header + start_code + slices] if slices else [unit]:
            for offset in range(0, len(pes), PAYLOAD_BYTES):
                payload = pes[offset : offset + PAYLOAD_BYTES]
                length = PAYLOAD_BYTES - len(payload)
                adaptation = bytes([max(0, length - 1), 0]).ljust(length, b"\xff")[:length]
                prefix = bytes([0x47, 0x01 if offset else 0x41, 0, (0x30 if length else 0x10) | counter])
                output.append(Packet(bytearray(prefix + adaptation + payload), send_time_s))
                counter = (counter + 1) % 16
    return sorted(output, key=lambda packet: packet.send_time_s)


def run_scenario(cluster: GatewayCluster) -> None:
    packets = split_key_frames(parse_transport_stream(encode_feed("mpegts", DURATION_S)))
    expected_count = DecodableTrack([b"".join(packet.data for packet in packets)]).count_decoded_frames()
    require_condition(expected_count == 25 * DURATION_S, f"ffmpeg decodes {expected_count} frames of the feed")
    bridge = start_bridge(cluster, "srt")
    send_srt(BRIDGE_PORT, packets)
    frame_count = count_frames(read_bridged_tracks(bridge), "video")
    log_event(message := f"{frame_count} of {expected_count} frames are published")
    if frame_count < expected_count:
        cluster.add_violation("unpublished", message)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
