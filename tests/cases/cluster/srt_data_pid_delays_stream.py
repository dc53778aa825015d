"""A data PID of a type that ffmpeg does not know, in an SRT feed, delays the stream by 12 s, and its dates then lie seconds in the future.

Usage: srt_data_pid_delays_stream.py [private-sections|carousel|scte35-unregistered] [--control]
Promise: subtitles and data are dropped with a warning, a stream is created after its first segment and 1 s, and dates
follow the arrival of the media.
Trigger: the feed has one further PID with sections: stream type 0x05 (as for HbbTV), 0x0B (a data carousel), or 0x86
without the registration descriptor CUEI.
Expected: master.m3u8 gets 200 within 9 s of the sender's start, and no date of the live edge is over 2 s in the future.
--control: the feed has only video and audio. The arguments scte35, teletext and subtitles are further controls.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from blackbox.playlist import parse_multivariant
from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, fetch_edge_body, start_bridge
from support.demo_stream import parse_segment_dates
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import PMT_PID, Packet, compute_crc, parse_transport_stream, send_srt

PID_KIND = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "private-sections")
# The program's descriptors, and the entry of the PID.
PMT_ADDITIONS = {
    "scte35": (b"\x05\x04CUEI", b"\x86\xe1\xf4\xf0\x00"),
    "scte35-unregistered": (b"", b"\x86\xe1\xf4\xf0\x00"),
    "private-sections": (b"", b"\x05\xe1\xf4\xf0\x00"),
    "carousel": (b"", b"\x0b\xe1\xf4\xf0\x00"),
    "teletext": (b"", b"\x06\xe1\xf4\xf0\x07\x56\x05eng\x11\x00"),
    "subtitles": (b"", b"\x06\xe1\xf4\xf0\x0a\x59\x08eng\x10\x00\x01\x00\x01"),
}
# An empty application table, an empty DSM-CC section and a splice_null, each without its CRC.
SECTIONS = {
    "private-sections": bytes.fromhex("74f00d0010c10000f000f000"),
    "carousel": bytes.fromhex("3bb0090000c10000"),
    "scte35-unregistered": bytes.fromhex("fc301100000000000000fff000000000"),
}


def add_pid(packet) -> None:
    descriptors, entry = PMT_ADDITIONS[PID_KIND]
    section = packet.data[5 : 4 + packet.data[7]] + entry
    section[12:12] = descriptors
    section[2] += len(descriptors) + len(entry)
    section[11] += len(descriptors)
    packet.data[5 : 9 + len(section)] = section + compute_crc(section)


def measure_date_lead_s(cluster, master_path: str) -> float:
    """Returns how far the date of the last complete segment's end lies in the future."""
    variants, _ = parse_multivariant(master_path, fetch_edge_body(cluster, master_path).decode())
    return max(parse_segment_dates(fetch_edge_body(cluster, variants[0]["URI"]).decode()).values())[1] - time.time()


def find_violations(cluster):
    packets, section_count = [], 0
    for packet in parse_transport_stream(encode_feed("mpegts", 28, options="-pes_payload_size 0")):
        packets.append(packet)
        if packet.pid == PMT_PID and not IS_CONTROL:
            add_pid(packet)
            if section := SECTIONS.get(PID_KIND):
                data = bytes([0x47, 0x41, 0xF4, 0x10 | section_count % 16, 0]) + section + compute_crc(section)
                packets.append(Packet(bytearray(data.ljust(188, b"\xff")), packet.send_time_s))
                section_count += 1
    start_bridge(cluster, "srt")
    master_path = "/live/final/master.m3u8"
    with ThreadPoolExecutor() as executor:
        started_at = time.monotonic()
        executor.submit(send_srt, BRIDGE_PORT, packets)
        require_condition(
            wait_until_blocking(lambda: cluster.send_cleartext("edge-1", master_path, 20).status == 200, 22),
            "the stream was not created",
        )
        delay_s = time.monotonic() - started_at
        time.sleep(4)
        lead_s = measure_date_lead_s(cluster, master_path)
    print(f"delay_s={delay_s:.1f} lead_s={lead_s:.1f}")
    if delay_s > 9:
        yield f"master.m3u8 first got 200 after {delay_s:.1f} s"
    if lead_s > 2:
        yield f"the last complete segment ends {lead_s:.1f} s in the future"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
