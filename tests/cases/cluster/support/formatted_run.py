"""A run with a format and an editable sample list for each track, and the read-back of its stream."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from .environment import get_time, log_event
from .ingest_history import Run, Sample, Stream, build_fragment, format_ranges
from .scripted_encoder import TIMESCALE, VIDEO_CODECS, build_codec_init


@dataclass
class TrackFormat:
    codec: str = "avc1"
    language: str = "und"
    width: int = 320
    timescale: int = TIMESCALE
    frame_s: float = 0.0  # By default 1/30 s for video, and 1024/48000 s for audio
    fragment_s: float = 1 / 3
    delay_s: float = 0.0  # Added to the upload times
    has_32_bit_times: bool = False

    @property
    def is_video(self) -> bool:
        return self.codec in VIDEO_CODECS

    def get_frame_ticks(self) -> int:
        return round((self.frame_s or (1 / 30 if self.is_video else 1024 / 48000)) * self.timescale)

    def build_init(self) -> bytes:
        return build_codec_init(self.codec, self.width, self.timescale, self.language)


@dataclass(eq=False)
class FormattedRun(Run):
    """Sends one request for each segment of each track in `formats`."""

    formats: dict = field(default_factory=lambda: {"video": TrackFormat(), "audio": TrackFormat("Opus")})
    # edit_segment(track, segment_index, samples) may change the samples' times, or remove samples.
    edit_segment: Callable | None = None
    sample_bytes: int = 200
    section_delay_s: float = 0.2
    lost_paths: tuple = ()  # The requests to these paths never reach a gateway.

    def __post_init__(self) -> None:
        self.tracks = tuple(self.formats)

    async def send_track(self, track: str, duration_s: float) -> None:
        track_format, tasks, sequence_number = self.formats[track], [], 0
        timescale, frame_ticks = track_format.timescale, track_format.get_frame_ticks()
        frame_count = max(1, round(track_format.fragment_s * timescale / frame_ticks))
        self.inits[track] = track_format.build_init()
        started_at = self.started_at + track_format.delay_s

        def start_uploads(path: str, chunks: list, samples: list) -> None:
            gateways = () if path in self.lost_paths else self.gateways
            tasks.extend(asyncio.create_task(self.send_file(name, path, chunks, samples)) for name in gateways)

        await asyncio.sleep(started_at + self.section_delay_s / self.speed - get_time())
        start_uploads(f"{track}/init.mp4", [self.inits[track], None], [])
        for segment in range(int(duration_s // self.segment_s) + 1):
            first, end = (
                -int(-number * self.segment_s * timescale // frame_ticks) for number in (segment, segment + 1)
            )
            indices = range(first, min(end, int(duration_s * timescale / frame_ticks)))
            planned = [
                Sample(
                    f"<{self.name}:{track}:{index}>".encode().ljust(self.sample_bytes, b"."),
                    round(self.first_time_s * timescale) + index * frame_ticks,
                    frame_ticks,
                    index == first or not track_format.is_video,
                    sent_at=started_at + (index + 1) * frame_ticks / timescale / self.speed,
                )
                for index in indices
            ]
            if self.edit_segment:
                self.edit_segment(track, segment, planned)
            chunks, samples, path = [], [], f"{track}/{segment + 1}.m4s"
            for start in range(0, len(planned), frame_count):
                fragment = planned[start : start + frame_count]
                await asyncio.sleep(fragment[-1].sent_at - get_time())
                for sample in fragment:
                    self.add_sample(track, sample)
                samples += fragment
                sequence_number += 1
                chunks.append(build_fragment(fragment, start == 0, sequence_number, track_format.has_32_bit_times))
                if start == 0 and self.upload_mode == "chunked":
                    start_uploads(path, chunks, samples)
            chunks.append(None)
            if samples and self.upload_mode == "whole":
                start_uploads(path, chunks, samples)
        self.stream.uploads += tasks


async def read_stream(stream: Stream, delay_s=4.0) -> dict[str, list[Sample]]:
    """Waits for all replies, and returns the published samples of each of the stream's tracks."""
    await asyncio.gather(*stream.uploads)
    await asyncio.sleep(delay_s)
    directories = await stream.list_directories()
    stream.timelines = {track: await stream.read_timeline(track, path) for track, path in directories.items()}
    if failures := [message for kind, message in stream.findings if kind == "unavailable"]:
        raise RuntimeError(f"the read-back has failed: {failures[0]}")
    stream.findings.clear()
    log_event(f"{stream.name}\n{stream.format_report()}")
    return {
        track: [sample for segment in segments for sample in segment.samples]
        for track, segments in stream.timelines.items()
    }


def list_missing(run: Run, track: str, present: set[bytes], start_s=0.0, end_s=1e9) -> list[Sample]:
    """Returns the confirmed samples that were sent from `start_s` to `end_s` after the run's start, and are not `present`."""
    return [
        sample
        for sample in run.samples[track]
        if sample.is_confirmed and start_s <= sample.sent_at - run.started_at < end_s and sample.data not in present
    ]


def collect_data(published: dict[str, list[Sample]]) -> set[bytes]:
    return {sample.data for samples in published.values() for sample in samples}


def check_published(run: Run, published: dict[str, list[Sample]], start_s=0.0, end_s=1e9, tracks=None) -> None:
    """Adds a violation for each track of `run` that has unpublished samples with status 200 in the interval."""
    for track in tracks or run.tracks:
        if missing := list_missing(run, track, collect_data(published), start_s, end_s):
            message = f"{run.stream.name}: {len(missing)} samples got 200: {format_ranges(missing)[:200]}"
            run.stream.cluster.add_violation("unpublished", message)
