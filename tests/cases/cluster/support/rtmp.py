"""An RTMP sender whose messages and chunks a case can edit. All functions block."""

import os
import socket
import struct
import time
from dataclasses import dataclass

from .environment import require_condition

AUDIO_TAG, VIDEO_TAG, DATA_TAG = 8, 9, 18


@dataclass
class Tag:
    """One RTMP message. It is sent `send_time_s` after the start."""

    kind: int
    timestamp_ms: int
    payload: bytes
    send_time_s: float

    @property
    def is_frame(self) -> bool:
        return self.kind in (AUDIO_TAG, VIDEO_TAG) and self.payload[1:2] == b"\x01"


def parse_flv(data: bytes) -> list[Tag]:
    """Returns the audio and video tags."""
    tags, offset = [], 13
    while offset < len(data):
        length = int.from_bytes(data[offset + 1 : offset + 4], "big")
        timestamp_ms = int.from_bytes(data[offset + 7 : offset + 8] + data[offset + 4 : offset + 7], "big")
        if data[offset] != DATA_TAG:
            tags.append(Tag(data[offset], timestamp_ms, data[offset + 11 : offset + 11 + length], timestamp_ms / 1000))
        offset += length + 15
    return tags


def split_nal_units(tag: Tag) -> list[bytes]:
    """Returns the NAL units of an H.264 frame, each with its length prefix."""
    units, offset = [], 5
    while offset < len(tag.payload):
        end = offset + 4 + int.from_bytes(tag.payload[offset : offset + 4], "big")
        units.append(tag.payload[offset:end])
        offset = end
    return units


def encode_amf(*values) -> bytes:
    """Encodes `values` in AMF0. A value of type bytes is already encoded."""
    output = b""
    for value in values:
        if isinstance(value, bytes):
            output += value
        elif value is None:
            output += b"\x05"
        elif isinstance(value, str):
            output += b"\x02" + struct.pack(">H", len(value.encode())) + value.encode()
        elif isinstance(value, dict):
            output += (
                b"\x03" + b"".join(encode_amf(key)[1:] + encode_amf(item) for key, item in value.items()) + b"\0\0\x09"
            )
        else:
            output += b"\x00" + struct.pack(">d", value)
    return output


class RtmpSender:
    """Publishes with a type 0 header on the first chunk of each message."""

    def __init__(self, port: int, chunk_size=4096, repeats_extended_timestamp=True) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout=15)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.chunk_size, self.repeats_extended_timestamp, self.received = 128, repeats_extended_timestamp, b""
        self.socket.sendall(b"\x03" + bytes(8) + os.urandom(1528))
        while len(self.received) < 3073:
            self.read_bytes()
        self.socket.sendall(self.received[1:1537])
        self.send_message(2, 1, 0, struct.pack(">I", chunk_size), 0)
        self.chunk_size = chunk_size
        self.send_command(
            b"Connect.Success", 0, "connect", 1, {"app": "live", "tcUrl": f"rtmp://127.0.0.1:{port}/live"}
        )
        self.send_command(b"_result", 0, "createStream", 2, None)
        self.send_command(b"Publish.Start", 1, "publish", 3, None, "key", "live")

    def read_bytes(self) -> None:
        data = self.socket.recv(65536)
        require_condition(data, "the bridge closed the RTMP connection during its set-up")
        self.received += data

    def send_command(self, expected_reply: bytes, stream_id: int, *values) -> None:
        self.received = b""
        self.send_message(3, 20, 0, encode_amf(*values), stream_id)
        while expected_reply not in self.received:
            self.read_bytes()

    def build_chunks(
        self, chunk_stream_id: int, kind: int, timestamp_ms: int, payload: bytes, stream_id=1
    ) -> list[bytes]:
        timestamp_ms %= 2**32
        extended = struct.pack(">I", timestamp_ms) if timestamp_ms >= 0xFFFFFF else b""
        first_header = bytes([chunk_stream_id]) + min(timestamp_ms, 0xFFFFFF).to_bytes(3, "big")
        first_header += len(payload).to_bytes(3, "big") + struct.pack("<BI", kind, stream_id) + extended
        later_header = bytes([0xC0 | chunk_stream_id]) + extended * self.repeats_extended_timestamp
        return [
            (later_header if offset else first_header) + payload[offset : offset + self.chunk_size]
            for offset in range(0, max(1, len(payload)), self.chunk_size)
        ]

    def build_tag_chunks(self, tag: Tag) -> list[bytes]:
        chunk_stream_id = {AUDIO_TAG: 4, VIDEO_TAG: 6}.get(tag.kind, 5)
        return self.build_chunks(chunk_stream_id, tag.kind, tag.timestamp_ms, tag.payload)

    def send_message(self, *arguments) -> None:
        self.socket.sendall(b"".join(self.build_chunks(*arguments)))

    def send_tags(self, tags: list[Tag], speed=1.0) -> bool:
        return self.send_writes([(tag.send_time_s, b"".join(self.build_tag_chunks(tag))) for tag in tags], speed)

    def send_writes(self, writes: list[tuple[float, bytes]], speed=1.0) -> bool:
        """Sends each write at its time, and closes the connection. Returns False if the bridge closed it first."""
        started_at = time.monotonic()
        try:
            for send_time_s, data in writes:
                time.sleep(max(0, started_at + send_time_s / speed - time.monotonic()))
                self.socket.sendall(data)
            self.socket.shutdown(socket.SHUT_WR)
            while self.socket.recv(65536):
                pass
            return True
        except OSError as error:
            print(f"the RTMP sender was disconnected after {time.monotonic() - started_at:.1f} s: {error}")
            return False
        finally:
            self.socket.close()
