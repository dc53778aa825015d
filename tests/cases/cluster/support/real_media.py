"""Encodes real media, uploads it on a schedule, and reads its fragments back. All functions block."""

import math
import shlex
import struct
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from typing import Self

from blackbox.playlist import parse_media_playlist, parse_multivariant

from .boxes import find_box_offset, iterate_box_ranges, read_timescale
from .client import Response, send_request
from .deployment import Deployment
from .environment import create_run_path
from .ffmpeg import DASH_MUXER, FIXED_GOP, MP4_MUXER

MPD_NAMESPACE = {"": "urn:mpeg:dash:schema:mpd:2011"}
Schedule = list[tuple[float, bytes]]  # The chunks of one request, each with its delay in seconds from the start


class CheckFailure(Exception):
    """The product's behaviour differs from the expected one."""


def require(condition: object, expected: str, actual: object) -> None:
    if not condition:
        raise CheckFailure(f"expected {expected}, got {actual}")


def fetch_body(url: str) -> bytes:
    reply = send_request(url)
    require(reply.status == 200, f"status 200 for {'/'.join(url.split('/')[-2:])}", reply.status)
    return reply.body


@dataclass
class Fragment:
    data: bytes
    start_s: float
    duration_s: float
    sample_count: int
    is_sync: bool


def parse_fragment(data: bytes, timescale: int) -> Fragment:
    def read_field(is_present: int) -> int | None:
        nonlocal offset
        offset += 4 * bool(is_present)
        return struct.unpack_from(">I", data, offset - 4)[0] if is_present else None

    offset = find_box_offset(data, "moof/traf/tfdt")
    start_ticks = struct.unpack_from(">q" if data[offset] else ">I", data, offset + 4)[0]
    offset = find_box_offset(data, "moof/traf/tfhd")
    flags = read_field(True)
    _, _, default_duration, _, default_flags = [
        read_field(bit) for bit in (1, flags & 2, flags & 8, flags & 16, flags & 32)
    ]
    offset = find_box_offset(data, "moof/traf/trun")
    flags = read_field(True)
    sample_count, _, first_flags = [read_field(bit) for bit in (1, flags & 1, flags & 4)]
    samples = [[read_field(flags & bit) for bit in (0x100, 0x200, 0x400, 0x800)] for _ in range(sample_count)]
    duration_ticks = sum(default_duration if sample[0] is None else sample[0] for sample in samples)
    sample_flags = next(value for value in (first_flags, samples[0][2], default_flags, 0) if value is not None)
    return Fragment(data, start_ticks / timescale, duration_ticks / timescale, sample_count, not sample_flags & 0x10000)


def split_fragments(data: bytes, timescale: int) -> list[Fragment]:
    fragments, fragment_start = [], 0
    for kind, start, end in iterate_box_ranges(data):
        if kind == b"moof":
            fragment_start = start
        elif kind == b"mdat":
            fragments.append(parse_fragment(data[fragment_start:end], timescale))
    return fragments


@dataclass
class Segment:
    msn: int
    url: str
    init_url: str
    duration_s: float
    date_s: float
    period_index: int  # The number of discontinuities before the segment
    is_gap: bool
    fragments: list[Fragment] = field(default_factory=list)


@dataclass
class Track:
    url: str
    text: str
    segments: list[Segment]

    def get_media_segments(self) -> list[Segment]:
        return [segment for segment in self.segments if not segment.is_gap]

    def count_samples(self) -> int:
        return sum(fragment.sample_count for segment in self.segments for fragment in segment.fragments)

    def count_discontinuities(self) -> int:
        return self.text.count("#EXT-X-DISCONTINUITY\n")


def fetch_track(url: str) -> Track:
    """Fetches the media playlist at `url` and all its complete segments."""
    text = fetch_body(url).decode()
    segments = [
        Segment(item.msn, item.path, item.init_path, item.duration_s, item.date, item.discontinuity_count, item.gap)
        for item in parse_media_playlist(url, text).segments
        if item.path
    ]
    track = Track(url, text, segments)
    timescales = {init_url: read_timescale(fetch_body(init_url)) for init_url in {item.init_url for item in segments}}
    for segment in track.get_media_segments():
        segment.fragments = split_fragments(fetch_body(segment.url), timescales[segment.init_url])
    return track


class MediaCluster(Deployment):
    """A deployment with one gateway, which starts when the context is entered."""

    def __init__(self, edge_settings="") -> None:
        super().__init__(gateway_count=1)
        self.edge_settings = edge_settings

    def __enter__(self) -> Self:
        try:
            self.start_cluster(self.edge_settings)
        except BaseException:
            self.close()
            raise
        self.authorization = {"Authorization": f"Bearer {self.read_token('ingest')}"}
        return self

    def get_playback_url(self, stream: str, file_name: str = "dvr.m3u8") -> str:
        return f"{self.get_http_url('edge-1')}/live/{stream}/{file_name}"

    def get_gateway_url(self, stream: str, file_name: str) -> str:
        return f"{self.get_http_url('gateway-1')}/v1/cmaf/{create_run_path(stream, destination=file_name)}/{file_name}"

    def send_ingest(self, path: str, method: str = "GET", body: bytes | None = None) -> Response:
        return send_request(f"{self.get_http_url('origin-1')}/v1/streams/{path}", method, body, self.authorization)

    def run_ffmpeg(self, arguments: str) -> bytes:
        """Runs ffmpeg to completion, and returns its standard output."""
        command = ["ffmpeg", "-nostdin", "-y", "-v", "error", *shlex.split(arguments)]
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, cwd=self.directory)
        self.helper_processes.append(process)
        output, error_output = process.communicate(timeout=120)
        if process.returncode:
            raise RuntimeError(f"ffmpeg exit status {process.returncode}: {error_output.decode()[-200:]!r}")
        return output

    def publish_dash(self, stream: str, arguments: str, muxer_arguments: str = "") -> None:
        """Runs ffmpeg with `arguments` and the recommended DASH output."""
        options = f"headers='Authorization: {self.authorization['Authorization']}'"
        url = self.get_gateway_url(stream, "manifest.mpd")
        self.run_ffmpeg(f"{arguments} {DASH_MUXER} {muxer_arguments} -http_opts {shlex.quote(options)} {url}")

    def encode_track(self, arguments: str, is_video: bool = True) -> tuple[bytes, list[Fragment]]:
        """Returns the initialization section and the fragments of one CMAF track."""
        data = self.run_ffmpeg(f"{arguments} {MP4_MUXER}{'+frag_keyframe' * is_video} pipe:1")
        init = data[: next(end for kind, _, end in iterate_box_ranges(data) if kind == b"moov")]
        return init, split_fragments(data, read_timescale(init))

    def upload_track(self, stream: str, name: str, schedule: Schedule) -> int:
        """Sends `schedule` as one long POST. Returns the status."""
        start_time = time.monotonic()

        def generate_chunks() -> Iterator[bytes]:
            for delay_s, chunk in schedule:
                time.sleep(max(0.0, start_time + delay_s - time.monotonic()))
                yield chunk

        return send_request(
            self.get_gateway_url(stream, f"{name}.mp4"), "POST", generate_chunks(), self.authorization
        ).status

    def end_stream(self, stream: str, delay_s: float = 2.5) -> None:
        """Ends the stream after `delay_s`, in which the gateway publishes its spool."""
        time.sleep(delay_s)
        status = self.send_ingest(f"{stream}/end", "POST", b"").status
        require(status // 100 == 2, "a stream that can be ended", f"status {status}")

    def fetch_multivariant(self, stream: str) -> tuple[list[dict], list[dict]]:
        url = self.get_playback_url(stream)
        return parse_multivariant(url, fetch_body(url).decode())

    def fetch_tracks(self, stream: str) -> list[Track]:
        """Returns the variants, and then the audio renditions."""
        variants, renditions = self.fetch_multivariant(stream)
        return [fetch_track(entry["URI"]) for entry in variants + renditions if entry.get("TYPE", "AUDIO") == "AUDIO"]


def schedule_track(init: bytes, fragments: list[Fragment], start_delay_s: float = 0.0, speed: float = 1.0) -> Schedule:
    """Schedules each fragment at its end time, as a live encoder whose clock runs at `speed` would.

    A negative `start_delay_s` sends that much media at once.
    """
    schedule, elapsed_s = [(start_delay_s, init)], 0.0
    for fragment in fragments:
        elapsed_s += fragment.duration_s
        schedule.append((start_delay_s + elapsed_s / speed, fragment.data))
    return schedule


def format_video_input(duration_s: float) -> str:
    return f"-f lavfi -i testsrc2=s=160x90:r=30:d={duration_s}"


def format_audio_input(duration_s: float, sample_rate: int = 48000) -> str:
    return f"-f lavfi -i sine=r={sample_rate}:d={duration_s}"


def format_live_inputs(duration_s: float) -> str:
    return f"-re {format_video_input(duration_s)} -re {format_audio_input(duration_s)}"


def rewrite_decode_time(fragment: Fragment, ticks: int, version: int) -> Fragment:
    """Replaces the version 1 `tfdt` of `fragment`. A `version` of 0 stores `ticks` modulo 2**32."""
    data = bytearray(fragment.data)
    if version == 0:
        # The box shrinks by 4 bytes, which changes three box sizes and the data offset of `trun`.
        for path, field_offset in [("moof", -8), ("moof/traf", -8), ("moof/traf/tfdt", -8), ("moof/traf/trun", 8)]:
            offset = find_box_offset(fragment.data, path) + field_offset
            struct.pack_into(">I", data, offset, struct.unpack_from(">I", data, offset)[0] - 4)
    offset = find_box_offset(fragment.data, "moof/traf/tfdt")
    data[offset : offset + 12] = struct.pack(">B3xq", 1, ticks) if version else struct.pack(">4xI", ticks % 2**32)
    return replace(fragment, data=bytes(data))


def shift_fragments(init: bytes, fragments: list[Fragment], offset_s: float, version: int = 1) -> list[Fragment]:
    timescale = read_timescale(init)
    return [rewrite_decode_time(f, round((f.start_s + offset_s) * timescale), version) for f in fragments]


def upload_tracks(cluster: MediaCluster, stream: str, schedules: dict[str, Schedule]) -> dict[str, int]:
    with ThreadPoolExecutor() as pool:
        uploads = {name: pool.submit(cluster.upload_track, stream, name, item) for name, item in schedules.items()}
    return {name: upload.result() for name, upload in uploads.items()}


def select_fragments(fragments: list[Fragment], start_s: float, end_s: float = math.inf) -> list[Fragment]:
    return [fragment for fragment in fragments if start_s <= fragment.start_s + 0.001 < end_s]


def encode_video(cluster: MediaCluster, duration_s: float, arguments: str = "") -> tuple[bytes, list[Fragment]]:
    return cluster.encode_track(
        f"{format_video_input(duration_s)} {FIXED_GOP} -video_track_timescale 90000 {arguments}"
    )


def encode_audio(cluster: MediaCluster, duration_s: float, sample_rate: int = 48000) -> tuple[bytes, list[Fragment]]:
    return cluster.encode_track(f"{format_audio_input(duration_s, sample_rate)} -c:a aac", is_video=False)


def count_samples(fragments: list[Fragment]) -> int:
    return sum(fragment.sample_count for fragment in fragments)
