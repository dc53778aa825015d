"""MPEG-TS packets that a case can edit, and an SRT sender for them. All functions block."""

import subprocess
import time
from dataclasses import dataclass

PMT_PID = 0x1000


def compute_crc(data: bytes) -> bytes:
    """Returns the CRC-32 that ends a section of MPEG-TS or SCTE-35."""
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte << 24
        for _ in range(8):
            value = (value << 1 ^ (0x04C11DB7 if value >> 31 else 0)) & 0xFFFFFFFF
    return value.to_bytes(4, "big")


@dataclass
class Packet:
    """One transport stream packet. It is sent `send_time_s` after the start."""

    data: bytearray
    send_time_s: float

    @property
    def pid(self) -> int:
        return (self.data[1] & 0x1F) << 8 | self.data[2]

    def list_timestamp_offsets(self) -> list[int]:
        """Returns the offsets of the PTS and the DTS, if the packet starts a PES packet."""
        start = 4 + (self.data[4] + 1 if self.data[3] & 0x20 else 0)
        if not self.data[1] & 0x40 or self.data[start : start + 3] != b"\0\0\1":
            return []
        return [start + 9, start + 14][: {2: 1, 3: 2}.get(self.data[start + 7] >> 6, 0)]

    def read_timestamp(self, offset: int) -> int:
        value = int.from_bytes(self.data[offset : offset + 5], "big")
        return (value >> 33 & 7) << 30 | (value >> 17 & 0x7FFF) << 15 | value >> 1 & 0x7FFF

    def shift_timestamps(self, shift_s: float) -> None:
        """Adds `shift_s` to the PTS, the DTS and the PCR, modulo 2^33 ticks."""
        shift = round(shift_s * 90000)
        for offset in self.list_timestamp_offsets():
            ticks = (self.read_timestamp(offset) + shift) % 2**33
            value = (
                (self.data[offset] >> 4) << 36
                | (ticks >> 30) << 33
                | (ticks >> 15 & 0x7FFF) << 17
                | (ticks & 0x7FFF) << 1
            )
            self.data[offset : offset + 5] = (value | 0x100010001).to_bytes(5, "big")
        if self.data[3] & 0x20 and self.data[4] and self.data[5] & 0x10:
            value = int.from_bytes(self.data[6:12], "big")
            self.data[6:12] = (((value >> 15) + shift) % 2**33 << 15 | value & 0x7FFF).to_bytes(6, "big")


def parse_transport_stream(data: bytes, start_time_s=0.0) -> list[Packet]:
    """Each packet's send time is the highest decode time so far, relative to the first."""
    packets, first_ticks, time_s = [], None, 0.0
    for offset in range(0, len(data), 188):
        packet = Packet(bytearray(data[offset : offset + 188]), 0.0)
        if offsets := packet.list_timestamp_offsets():
            ticks = packet.read_timestamp(offsets[-1])
            first_ticks = ticks if first_ticks is None else first_ticks
            time_s = max(time_s, (ticks - first_ticks) / 90000)
        packet.send_time_s = start_time_s + time_s
        packets.append(packet)
    return packets


def send_srt(port: int, packets: list[Packet], speed=1.0) -> bool:
    """Sends `packets` unchanged, followed by 1 s of null packets. Returns False if the bridge disconnected first."""
    arguments = (
        "ffmpeg -v quiet -f data -raw_packet_size 1316 -probesize 32 -i pipe:0 -map 0 -c copy -flush_packets 1 -f data"
    )
    sender = subprocess.Popen([*arguments.split(), f"srt://127.0.0.1:{port}"], stdin=subprocess.PIPE, bufsize=0)
    null_packet, end_time_s = bytearray(b"\x47\x1f\xff\x10".ljust(188, b"\xff")), packets[-1].send_time_s
    packets = packets + [Packet(null_packet, end_time_s + speed * index / 140) for index in range(140)]
    started_at = time.monotonic()
    try:
        for index in range(0, len(packets), 7):
            group = packets[index : index + 7]
            time.sleep(max(0, started_at + group[-1].send_time_s / speed - time.monotonic()))
            sender.stdin.write(b"".join(packet.data for packet in group))
        sender.stdin.close()
        return sender.wait(10) == 0
    except BrokenPipeError:
        print(f"the SRT sender was disconnected after {time.monotonic() - started_at:.1f} s")
        return False
    finally:
        sender.kill()
        sender.wait()
