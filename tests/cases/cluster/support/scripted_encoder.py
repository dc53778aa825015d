"""An encoder whose fragments carry tags, and whose every request a case controls."""

import asyncio
import random
import re
import struct
from dataclasses import dataclass, field

from .boxes import build_box, build_track_init
from .environment import HOST, create_run_path, get_time
from .gateway import GatewayCluster

TIMESCALE = 90_000
SEGMENT_DURATION_S = 2
TAG_PATTERN = re.compile(rb"<(\w+):([\w-]+):(\d+):(\d+)>")
VIDEO_CODECS = ("avc1", "hvc1")
CODEC_BOXES = {
    "avc1": build_box(b"avcC", bytes([1, 0x64, 0, 0x1E])),
    "hvc1": build_box(b"hvcC", bytes([1, 1, 0x60, 0, 0, 0, 0x90, 0, 0, 0, 0, 0, 93])),
    "Opus": build_box(b"dOps", bytes([0, 2]), bytes(9)),
}


def build_codec_init(codec: str, width=320, timescale=TIMESCALE, language="und") -> bytes:
    """`codec` is a key of CODEC_BOXES."""
    if codec in VIDEO_CODECS:
        handler, fields = b"vide", [bytes(24), struct.pack(">HH", width, 180), bytes(50)]
    else:
        handler, fields = b"soun", [bytes(16), struct.pack(">HH", 2, 16), bytes(8)]
    return build_track_init(handler, build_box(codec.encode(), *fields, CODEC_BOXES[codec]), timescale, language)


def build_init(track: str, width=320) -> bytes:
    """Returns an H.264 initialization section, or an Opus one if `track` starts with "audio"."""
    return build_codec_init("Opus" if track.startswith("audio") else "avc1", width)


def build_sample_fragment(start_s: float, duration_s: float, sample: bytes) -> bytes:
    """Returns a fragment whose only sample is `sample`."""
    start_ticks, end_ticks = round(start_s * TIMESCALE), round((start_s + duration_s) * TIMESCALE)

    def build_moof(data_offset: int) -> bytes:
        traf = build_box(
            b"traf",
            build_box(b"tfhd", struct.pack(">II", 0x20000, 1)),
            build_box(b"tfdt", struct.pack(">IQ", 1 << 24, start_ticks)),
            build_box(b"trun", struct.pack(">5I", 0x301, 1, data_offset, end_ticks - start_ticks, len(sample))),
        )
        return build_box(b"moof", build_box(b"mfhd", bytes(8)), traf)

    return build_moof(len(build_moof(0)) + 8) + build_box(b"mdat", sample)


def build_fragment(start_ticks: int, duration_ticks: int, is_key_frame: bool, payload: bytes) -> bytes:
    flags = 0x02000000 if is_key_frame else 0x01010000
    traf = build_box(
        b"traf",
        build_box(b"tfhd", struct.pack(">4I", 0x020028, 1, duration_ticks, flags)),
        build_box(b"tfdt", struct.pack(">IQ", 1 << 24, start_ticks)),
        build_box(b"trun", struct.pack(">II", 0, 1)),
    )
    prefix = build_box(b"styp", b"msdh", bytes(4)) if is_key_frame else b""
    return prefix + build_box(b"moof", build_box(b"mfhd", bytes(8)), traf) + build_box(b"mdat", payload)


@dataclass
class ScriptedEncoder:
    """Sends 2 s segments. Each fragment carries the tag <run:track:segment:index>, which identifies it after playback."""

    cluster: GatewayCluster
    run: str = "a"
    stream: str = "final"
    gateway: str = "gateway-1"
    tracks: tuple = ("video", "audio")
    width: int = 320
    fragment_count: int = 6
    payload_bytes: int = 2000
    token: str | None = None
    offsets_s: dict = field(default_factory=dict)  # track -> seconds added to its decode times
    statuses: dict = field(default_factory=dict)  # (track, segment) -> status of the latest request
    inits: dict = field(default_factory=dict)
    run_path: str = ""

    def __post_init__(self) -> None:
        self.run_path = self.run_path or create_run_path(self.stream, self.run, self.gateway)

    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        duration_ticks = SEGMENT_DURATION_S * TIMESCALE // self.fragment_count
        start_ticks = round((segment * SEGMENT_DURATION_S + self.offsets_s.get(track, 0)) * TIMESCALE)
        tags = [f"<{self.run}:{track}:{segment}:{index}>" for index in range(self.fragment_count)]
        return [
            build_fragment(
                start_ticks + index * duration_ticks,
                duration_ticks,
                index == 0,
                tag.encode() + random.Random(tag).randbytes(self.payload_bytes).replace(b"<", b"."),
            )
            for index, tag in enumerate(tags)
        ]

    async def send_inits(self, tracks=None) -> list[int]:
        statuses = []
        for track in tracks or self.tracks:
            self.inits[track] = build_init(track, self.width)
            statuses.append(
                (
                    await self.cluster.upload_file(
                        self.run_path, f"{track}/init.mp4", self.inits[track], self.gateway, self.token
                    )
                ).status
            )
        return statuses

    async def send_segment(
        self, track: str, segment: int, is_paced=True, last_fragment_delay_s=0.0, start_time=None
    ) -> int:
        """Sends one chunked request, in real time if `is_paced`. Returns its status, or 0 without a reply."""
        writer, status, start_time = None, 0, start_time or get_time()
        try:
            async with asyncio.timeout(30):
                reader, writer = await asyncio.open_connection(HOST, self.cluster.get_gateway_port(self.gateway))
                writer.write(
                    f"PUT /v1/cmaf/{self.run_path}/{track}/{segment}.m4s HTTP/1.1\r\nHost: {HOST}\r\nTransfer-Encoding: chunked\r\n"
                    f"Authorization: Bearer {self.token or self.cluster.tokens['ingest']}\r\n\r\n".encode()
                )
                for index, fragment in enumerate(self.build_fragments(track, segment)):
                    if is_paced:
                        await asyncio.sleep(start_time + index * SEGMENT_DURATION_S / self.fragment_count - get_time())
                    if last_fragment_delay_s and index == self.fragment_count - 1:
                        await asyncio.sleep(last_fragment_delay_s)
                    writer.write(b"%x\r\n%s\r\n" % (len(fragment), fragment))
                    await writer.drain()
                writer.write(b"0\r\n\r\n")
                status = int((await reader.readuntil(b"\r\n")).split()[1])
        except (OSError, EOFError, TimeoutError):
            pass
        finally:
            if writer:
                writer.close()
        self.statuses[track, segment] = status
        return status

    async def send_segments(self, segments, is_paced=True, is_omitted=lambda track, segment: False) -> None:
        """Starts the requests of one segment every 2 s, and waits for all replies."""
        tasks, start_time = [], get_time()
        try:
            for index, segment in enumerate(segments):
                tasks += [
                    asyncio.create_task(self.send_segment(track, segment, is_paced))
                    for track in self.tracks
                    if not is_omitted(track, segment)
                ]
                await asyncio.sleep(start_time + (index + 1) * SEGMENT_DURATION_S - get_time())
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    def list_confirmed(self, track: str) -> list[int]:
        return sorted(
            segment for (name, segment), status in self.statuses.items() if name == track and status // 100 == 2
        )
