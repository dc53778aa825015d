"""Builds SCTE-35 messages and event tracks, and reads back the date ranges of a playlist."""

import re
import struct

from blackbox.playlist import parse_attributes

from .boxes import build_box, build_track_init
from .gateway import GatewayCluster
from .published import fetch_track_file
from .scripted_encoder import TIMESCALE, build_sample_fragment
from .transport_stream import compute_crc

SCTE35_SCHEME = b"urn:scte:scte35:2013:bin"
EVENT_INIT = build_track_init(b"meta", build_box(b"evte", bytes(6), b"\0\1"), TIMESCALE)


def build_splice_section(command_type: int, command: bytes, descriptors=b"") -> bytes:
    body = bytes(7) + struct.pack(">BHB", 0xFF, 0xF000 | len(command), command_type) + command
    body += struct.pack(">H", len(descriptors)) + descriptors
    section = struct.pack(">BH", 0xFC, 0x3000 | len(body) + 4) + body
    return section + compute_crc(section)


def build_splice_insert(event_id: int, is_out=True, duration_s=None) -> bytes:
    flags = 0x5F | 0x80 * is_out | 0x20 * (duration_s is not None)
    duration = b"" if duration_s is None else b"\xfe" + struct.pack(">I", round(duration_s * 90_000))
    return build_splice_section(5, struct.pack(">IBB", event_id, 0x7F, flags) + duration + bytes(4))


def build_time_signal(*segmentations) -> bytes:
    """Each of `segmentations` is (segmentation_event_id, segmentation_type_id, duration_s or None)."""
    descriptors = b""
    for event_id, type_id, duration_s in segmentations:
        duration = b"" if duration_s is None else b"\0" + struct.pack(">I", round(duration_s * 90_000))
        content = b"CUEI" + struct.pack(">IBB", event_id, 0x7F, 0xBF | 0x40 * bool(duration)) + duration
        content += bytes([0, 0, type_id, 0, 0])
        descriptors += bytes([2, len(content)]) + content
    return build_splice_section(6, b"\x7f", descriptors)


def build_event_fragment(start_s: float, duration_s: float, events) -> bytes:
    """Returns a fragment of an event track. `events` yields (time_s, splice_info_section)."""
    boxes = [
        build_box(
            b"emib",
            struct.pack(">IIqII", 0, 0, round((time_s - start_s) * TIMESCALE), 0xFFFFFFFF, 1),
            SCTE35_SCHEME + b"\0\0",
            section,
        )
        for time_s, section in events
    ]
    return build_sample_fragment(start_s, duration_s, b"".join(boxes) or build_box(b"emeb"))


def parse_date_ranges(playlist: str) -> list[dict[str, str]]:
    return [parse_attributes(line) for line in re.findall(r"^#EXT-X-DATERANGE:(.*)$", playlist, re.MULTILINE)]


async def list_event_tags(cluster: GatewayCluster) -> list[dict[str, str]]:
    return parse_date_ranges((await fetch_track_file(cluster, "video", "dvr.m3u8")).decode())
