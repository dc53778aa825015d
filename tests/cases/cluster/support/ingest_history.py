"""Encoders whose samples identify themselves, and a checker that compares them with playlists and recordings."""

from __future__ import annotations

import asyncio
import collections
import itertools
import json
import posixpath
import re
import struct
import time
from dataclasses import dataclass, field
from xml.etree import ElementTree

from blackbox.playlist import parse_media_playlist

from .boxes import build_box, list_boxes, read_timescale, split_boxes
from .environment import HOST, get_time
from .scripted_encoder import TIMESCALE, build_init

NON_SYNC_FLAG = 0x10000


@dataclass(eq=False)
class Sample:
    data: bytes
    decode_time: int
    duration: int
    is_key: bool
    run: Run | None = None
    track: str = ""
    index: int = 0
    sent_at: float = 0.0
    is_confirmed: bool = False
    statuses: list = field(default_factory=list)


def parse_samples(body: bytes) -> list[Sample]:
    """Returns the samples of each complete fragment in `body`. A fragment has one `traf` box and one `trun` box."""
    samples = []
    for (kind, moof), (_, mdat) in itertools.pairwise(split_boxes(body)):
        if kind != b"moof":
            continue
        tfhd, tfdt, trun = (list_boxes(moof, name)[0] for name in (b"tfhd", b"tfdt", b"trun"))
        flags = int.from_bytes(tfhd[1:4], "big")
        values = iter(struct.unpack(f">{len(tfhd) // 4}I", tfhd)[2 + 2 * (flags & 1) + (flags >> 1 & 1) :])
        defaults = [next(values) if flags & bit else 0 for bit in (8, 16, 32)] + [0]
        decode_time, offset = int.from_bytes(tfdt[4:], "big", signed=tfdt[0] == 1), 0
        flags, sample_count, *fields = struct.unpack(f">{len(trun) // 4}I", trun)
        values = iter(fields[flags & 1 :])
        first_flags = next(values) if flags & 4 else None
        for index in range(sample_count):
            duration, size, sample_flags, _ = (
                next(values) if flags & 256 << bit else default for bit, default in enumerate(defaults)
            )
            sample_flags = first_flags if index == 0 and first_flags is not None else sample_flags
            if offset + size <= len(mdat):
                samples.append(
                    Sample(mdat[offset : offset + size], decode_time, duration, not sample_flags & NON_SYNC_FLAG)
                )
            decode_time, offset = decode_time + duration, offset + size
    return samples


def build_fragment(samples: list[Sample], is_marked: bool, sequence_number=0, has_32_bit_time=False) -> bytes:
    entries = b"".join(
        struct.pack(">3I", sample.duration, len(sample.data), 0x02000000 if sample.is_key else 0x01010000)
        for sample in samples
    )
    start_ticks = samples[0].decode_time
    tfdt = struct.pack(">II", 0, start_ticks % 2**32) if has_32_bit_time else struct.pack(">Iq", 1 << 24, start_ticks)
    traf = build_box(
        b"traf",
        build_box(b"tfhd", struct.pack(">2I", 0x020000, 1)),
        build_box(b"tfdt", tfdt),
        build_box(b"trun", struct.pack(">3I", 0x701, len(samples), 84 + len(tfdt) + len(entries)), entries),
    )
    return (
        build_box(b"styp", b"msdh", bytes(4)) * is_marked
        + build_box(b"moof", build_box(b"mfhd", struct.pack(">II", 0, sequence_number)), traf)
        + build_box(b"mdat", *(sample.data for sample in samples))
    )


@dataclass(eq=False)
class Run:
    """One start of a scripted encoder: 30 frames a second, and audio frames of 1024/48000 s."""

    stream: Stream
    name: str
    gateways: tuple = ("gateway-1",)
    tracks: tuple = ("hd", "sd", "audio")
    upload_mode: str = "chunked"  # Or "whole".
    is_named: bool = True
    is_locked: bool = False  # The timestamps count from the Unix epoch.
    retry_count: int = 0
    width: int = 320
    first_time_s: float = 0.0
    dropouts: tuple = ()  # (track, start_s, end_s), from the run's start
    jumps: tuple = ()  # (start_s, end_s, offset_s): an offset of the decode times of the segments in that range
    pauses: tuple = ()  # (start_s, end_s): the media of that range is sent at its end
    slate_s: float = 0.0  # The video of this first interval is the same in every run.
    speed: float = 1.0
    segment_s: int = 2
    fragment_scale: float = 1.0  # Fragments last a third of a second times this.
    samples: dict = field(default_factory=lambda: collections.defaultdict(list))
    inits: dict = field(default_factory=dict)
    statuses: collections.Counter = field(default_factory=collections.Counter)
    started_at: float = 0.0

    def get_timescale(self, track: str) -> int:
        return read_timescale(self.inits[track])

    def build_init(self, track: str) -> bytes:
        return build_init(track, self.width + 16 * sum(track.encode()) % 320)

    def build_fragment(self, samples: list[Sample], is_marked: bool) -> bytes:
        return build_fragment(samples, is_marked)

    def add_sample(self, track: str, sample: Sample) -> None:
        sample.run, sample.track, sample.index, sample.sent_at = self, track, len(self.samples[track]), get_time()
        self.samples[track].append(sample)
        self.stream.samples[sample.data] = sample

    async def send_file(self, gateway: str, path: str, chunks: list, samples: list[Sample]) -> int:
        """Sends `chunks`, which may still grow and ends with None. Repeats the request after a 5xx or a lost connection."""
        cluster = self.stream.cluster
        for _ in range(self.retry_count + 1):
            writer, status, reason = None, 0, ""
            try:
                async with asyncio.timeout(40):
                    reader, writer = await asyncio.open_connection(HOST, cluster.get_gateway_port(gateway))
                    writer.write(
                        f"PUT /v1/cmaf/{self.stream.name}{f'/run={self.name}' * self.is_named}/{path} HTTP/1.1\r\n"
                        f"Host: {HOST}\r\nConnection: close\r\nTransfer-Encoding: chunked\r\n"
                        f"Authorization: Bearer {cluster.tokens['ingest']}\r\n\r\n".encode()
                    )
                    for index in itertools.count():
                        while index >= len(chunks):
                            await asyncio.sleep(0.02)
                        if chunks[index] is None or writer.is_closing():
                            break
                        writer.write(b"%x\r\n%s\r\n" % (len(chunks[index]), chunks[index]))
                    writer.write(b"0\r\n\r\n")
                    reply = await reader.read()
                    status = int(reply[9:12] or 0)
                    reason = b"".join(re.findall(rb'"reason": ?"(\w+)"', reply)).decode()
            except (OSError, TimeoutError):
                pass
            finally:
                if writer:
                    writer.close()
            self.statuses[f"{status}{reason}"] += 1
            self.stream.events.append(f"{get_time():.2f} {self.name} {gateway} {path} {status} {reason}")
            for sample in samples:
                sample.is_confirmed |= status == 200
                sample.statuses.append(f"{status}{reason}")
            if 0 < status < 500:
                break
            await asyncio.sleep(0.5)
        return status

    async def send_track(self, track: str, duration_s: float) -> None:
        frame_ticks, frame_count = (1920, 16) if track.startswith("audio") else (3000, 10)
        frame_count = max(1, round(frame_count * self.fragment_scale))
        first_ticks, tasks = round(self.first_time_s * TIMESCALE), []
        self.inits[track] = self.build_init(track)

        def start_uploads(path: str, chunks: list, samples: list) -> None:
            tasks.extend(asyncio.create_task(self.send_file(name, path, chunks, samples)) for name in self.gateways)

        await asyncio.sleep(self.started_at + 0.2 - get_time())
        start_uploads(f"{track}/init.mp4", [self.inits[track], None], [])
        for segment in range(int(duration_s // self.segment_s) + 1):
            if any(
                name == track and start_s <= segment * self.segment_s < end_s for name, start_s, end_s in self.dropouts
            ):
                continue
            first, end = (-(-number * self.segment_s * TIMESCALE // frame_ticks) for number in (segment, segment + 1))
            end = min(end, int(duration_s * TIMESCALE / frame_ticks))
            offset_s = sum(
                offset_s for start_s, end_s, offset_s in self.jumps if start_s <= segment * self.segment_s < end_s
            )
            label = "slate" if segment * self.segment_s < self.slate_s and not track.startswith("audio") else self.name
            chunks, samples, path = [], [], f"{track}/{segment + 1}.m4s"
            for start in range(first, end, frame_count):
                fragment = [
                    Sample(
                        f"<{label}:{track}:{index}>".encode().ljust(200, b"."),
                        first_ticks + round(offset_s * TIMESCALE) + index * frame_ticks,
                        frame_ticks,
                        index == first or track.startswith("audio"),
                    )
                    for index in range(start, min(start + frame_count, end))
                ]
                due_s = (start + len(fragment)) * frame_ticks / TIMESCALE / self.speed
                due_s = max([due_s, *(end_s for start_s, end_s in self.pauses if start_s <= due_s)])
                await asyncio.sleep(self.started_at + due_s - get_time())
                if any(
                    name == track and start_s <= start * frame_ticks / TIMESCALE < end_s
                    for name, start_s, end_s in self.dropouts
                ):
                    continue
                for sample in fragment:
                    self.add_sample(track, sample)
                samples += fragment
                chunks.append(self.build_fragment(fragment, start == first))
                if start == first and self.upload_mode == "chunked":
                    start_uploads(path, chunks, samples)
            chunks.append(None)
            if samples and self.upload_mode == "whole":
                start_uploads(path, chunks, samples)
        self.stream.uploads += tasks

    async def send_media(self, duration_s: float) -> None:
        if self.is_locked:
            await asyncio.sleep(-time.time() % 2)
            self.first_time_s += round(time.time() / 2) * 2
        self.started_at = get_time()
        self.stream.runs.append(self)
        await asyncio.gather(*(self.send_track(track, duration_s) for track in self.tracks))


@dataclass
class Segment:
    msn: int
    discontinuity: int
    init_uri: str
    date: float | None
    parts: list
    is_gap: bool = False
    uri: str = ""
    duration_s: float = 0.0
    samples: list = field(default_factory=list)


def parse_segments(text: str) -> list[Segment]:
    segments = []
    for item in parse_media_playlist("", text).segments:
        parts = [(part.path, part.duration_s, part.independent) for part in item.parts if not part.gap]
        if item.path or parts:
            segments.append(
                Segment(
                    item.msn,
                    item.discontinuity_count,
                    item.init_path,
                    item.date,
                    parts,
                    item.gap,
                    item.path,
                    item.duration_s,
                )
            )
    return segments


def format_ranges(samples: list[Sample]) -> str:
    """Returns, for example, "a/hd[0.00-4.00]": run, track, and seconds of media since the run's first time."""
    groups = []
    for sample in samples:
        previous = groups[-1][-1] if groups else None
        if previous and (previous.run, previous.track) == (sample.run, sample.track) and is_next(previous, sample):
            groups[-1].append(sample)
        else:
            groups.append([sample])
    return " ".join(
        f"{group[0].run.name}/{group[0].track}[{get_media_time(group[0]):.2f}-{get_media_time(group[-1], True):.2f}]"
        for group in groups
    )


def is_next(previous: Sample, sample: Sample) -> bool:
    return (
        previous.run is sample.run
        and abs(sample.decode_time - previous.decode_time - previous.duration) < previous.duration / 2
    )


def get_media_time(sample: Sample, is_end=False) -> float:
    return (sample.decode_time + sample.duration * is_end) / sample.run.get_timescale(
        sample.track
    ) - sample.run.first_time_s


class Stream:
    """Records one stream's runs and playlists, and checks them."""

    def __init__(self, cluster, name: str) -> None:
        self.cluster, self.name = cluster, name
        self.runs: list[Run] = []
        self.checked_runs, self.note = self.runs, ""
        self.samples: dict[bytes, Sample] = {}
        self.uploads, self.events, self.findings = [], [], []
        self.bodies, self.entries, self.positions, self.timelines = {}, {}, {}, {}

    def add_finding(self, kind: str, message: str) -> None:
        self.findings.append((kind, message))

    async def fetch_file(self, path: str, attempt_count=20) -> bytes | None:
        for _ in range(attempt_count):
            response = await self.cluster.fetch_from_edge("edge-1", posixpath.normpath(path))
            if response.is_success:
                if not path.endswith("m3u8") and self.bodies.setdefault(path, response.body) != response.body:
                    self.add_finding("reused URI", path)
                return response.body
            if response.status == 404:
                break
            await asyncio.sleep(0.3)
        if attempt_count > 1:
            self.add_finding("unavailable", f"{path}: {response.describe()}")
        return None

    def check_playlist(self, directory: str, text: str) -> list[Segment]:
        segments = parse_segments(text)
        target_s, part_target_s = (
            float(re.search(key + r"([\d.]+)", text)[1]) for key in ("TARGETDURATION:", "PART-TARGET=")
        )
        for segment in segments:
            entries = {"discontinuity": segment.discontinuity, "init": segment.init_uri} | dict(
                enumerate(segment.parts)
            )
            entries |= {"file": (segment.uri, segment.duration_s, segment.is_gap)} if segment.uri else {}
            entries |= {"date": segment.date} if segment.date else {}
            for key, value in entries.items():
                previous = self.entries.setdefault((directory, segment.msn, key), value)
                if abs(previous - value) > 0.005 if key == "date" else previous != value:
                    self.add_finding("changed entry", f"{directory} msn={segment.msn} {key}: {previous} -> {value}")
                    self.entries[directory, segment.msn, key] = value
            if round(segment.duration_s) > target_s or any(part[1] > part_target_s + 1e-4 for part in segment.parts):
                self.add_finding("limit", f"{directory} msn={segment.msn} exceeds {target_s} or {part_target_s}")
        if segments:
            position = (segments[0].msn, segments[-1].msn)
            if any(new < old for new, old in zip(position, self.positions.get(directory, position))):
                self.add_finding("falling number", f"{directory} {self.positions[directory]} -> {position}")
            self.positions[directory] = position
        return segments

    async def list_directories(self) -> dict[str, str]:
        for origin in self.cluster.origins:
            response = await self.cluster.send_to_origin(f"/v1/streams/{self.name}", origin=origin)
            if response.is_success:
                status = json.loads(response.body)
                return {
                    track["name"]: f"/live/{self.name}/{status['epoch']}/{track['name']}/" for track in status["tracks"]
                }
        return {}

    async def watch_playlists(self) -> None:
        """Reloads every playlist, and fetches each listed part once."""
        while True:
            for directory in (await self.list_directories()).values():
                body = await self.fetch_file(directory + "dvr.m3u8", 1)
                for segment in self.check_playlist(directory, body.decode()) if body else []:
                    for uri, _, is_independent in segment.parts:
                        if directory + uri not in self.bodies and (part := await self.fetch_file(directory + uri, 1)):
                            sample = self.samples.get(parse_samples(part)[0].data)
                            if (
                                is_independent
                                and sample
                                and not sample.is_key
                                and not any(other.is_key for other in parse_samples(part))
                            ):
                                self.add_finding("independent", directory + uri)
            await asyncio.sleep(2.5)

    async def read_timeline(self, track: str, directory: str) -> list[Segment]:
        body = await self.fetch_file(directory + "dvr.m3u8")
        segments = self.check_playlist(directory, body.decode()) if body else []
        for segment in segments:
            segment.is_gap |= segment.init_uri.startswith("..")  # The substitute of a dead track
            if segment.is_gap:
                continue
            uris = [segment.uri] if segment.uri else [part[0] for part in segment.parts]
            body = b"".join([await self.fetch_file(directory + uri) or b"" for uri in uris])
            parts = [
                self.bodies.get(directory + self.entries[key][0])
                for index in range(99)
                if (key := (directory, segment.msn, index)) in self.entries
            ]
            if all(parts) and not body.startswith(b"".join(parts)):
                self.add_finding("segment differs from its parts", f"{track} msn={segment.msn}")
            init = self.bodies.get(directory + segment.init_uri) or await self.fetch_file(directory + segment.init_uri)
            for published in parse_samples(body):
                if not (sample := self.samples.get(published.data)):
                    self.add_finding("unknown sample", f"{track} msn={segment.msn} {published.data[:30]}")
                    continue
                if sample.run.inits[sample.track] != init:
                    self.add_finding("wrong section", f"{track} msn={segment.msn} has {sample.run.name}/{sample.track}")
                if sample.decode_time != published.decode_time and sample.index > 3:
                    self.add_finding("changed time", f"{track} msn={segment.msn} has {sample.run.name}/{sample.track}")
                segment.samples.append(sample)
        return segments

    def check_timeline(self, track: str, segments: list[Segment]) -> None:
        previous, previous_segment, has_gap, last_indices = None, None, False, {}
        for before, segment in itertools.pairwise(segments):
            if before.date and segment.date and segment.date < before.date + before.duration_s - 0.7:
                self.add_finding(
                    "date goes back",
                    f"{track} msn={segment.msn} by {before.date + before.duration_s - segment.date:.2f} s",
                )
        for segment in segments:
            has_gap |= segment.is_gap
            if previous_segment and segment.date and previous_segment.date:  # A date can declare a hole too.
                has_gap |= segment.date - previous_segment.date - previous_segment.duration_s > 0.3
            media_s = sum(sample.duration / sample.run.get_timescale(sample.track) for sample in segment.samples)
            if segment.uri and not segment.is_gap and abs(media_s - segment.duration_s) > 0.1:
                self.add_finding(
                    "duration", f"{track} msn={segment.msn} declares {segment.duration_s} s and has {media_s:.3f} s"
                )
            for sample in segment.samples:
                is_continuous = previous and is_next(previous, sample)
                label = (
                    ""
                    if is_continuous
                    else f"{track} msn={segment.msn}: {format_ranges([previous] * bool(previous) + [sample])}"
                )
                key = (sample.run.name, sample.track)
                if sample.index <= last_indices.get(key, -1):
                    self.add_finding("repeated or reordered", label)
                last_indices[key] = sample.index
                if not is_continuous and not sample.is_key:
                    self.add_finding("undecodable", label)
                if previous and not is_continuous:
                    is_locked = sample.run.is_locked and previous.run.is_locked
                    jump_s = (sample.decode_time - previous.decode_time - previous.duration) / TIMESCALE
                    if (
                        segment.discontinuity == previous_segment.discontinuity
                        and not has_gap
                        and not (is_locked and abs(jump_s) < 0.03)
                    ):
                        self.add_finding("undeclared jump", label)
                    step_s = (
                        jump_s
                        if is_locked
                        else sample.run.started_at
                        + get_media_time(sample)
                        - previous.run.started_at
                        - get_media_time(previous, True)
                    )
                    if step_s < (-0.03 if is_locked else -0.7):
                        self.add_finding("rewind", f"{label} by {-step_s:.2f} s")
                previous, previous_segment, has_gap = sample, segment, False

    def check_alignment(self) -> None:
        by_msn = collections.defaultdict(dict)
        for track, segments in self.timelines.items():
            for segment in segments:
                by_msn[segment.msn][track] = segment
        for msn, segments in by_msn.items():
            if len({segment.discontinuity for segment in segments.values()}) > 1:
                self.add_finding("discontinuity numbers differ", f"msn={msn}")
            firsts = [segment.samples[0] for segment in segments.values() if segment.samples]
            times = [get_media_time(sample) + sample.run.first_time_s for sample in firsts]
            if len({sample.run.is_locked or sample.run.name for sample in firsts}) > 1 or (
                times and max(times) - min(times) > 2.1
            ):
                self.add_finding("tracks differ", f"msn={msn}: {format_ranges(firsts)}")

    async def check_dash_manifest(self) -> None:
        """Each listed segment must exist with the listed time and section, and each period must follow its predecessor."""
        response = await self.cluster.fetch_from_edge("edge-1", f"/live/{self.name}/manifest.mpd")
        if not response.is_success:
            self.add_finding("DASH manifest", response.describe())
            return
        (self.cluster.directory / f"{self.name}.mpd").write_bytes(response.body)
        listed, previous_start_s = set(), -1.0
        for period in ElementTree.fromstring(response.body).iterfind("{*}Period"):
            start_s = float(period.get("start")[2:-1])
            if start_s <= previous_start_s:
                self.add_finding("DASH period order", period.get("id"))
            previous_start_s = start_s
            for adaptation in period.iterfind("{*}AdaptationSet"):
                for representation in adaptation.iterfind("{*}Representation"):
                    template = next(
                        element
                        for parent in (representation, adaptation)
                        for element in parent.iterfind("{*}SegmentTemplate")
                    )
                    track = template.get("media").replace("$RepresentationID$", representation.get("id")).split("/")[-2]
                    segments = {segment.msn: segment for segment in self.timelines[track]}
                    number, ticks, timescale = int(template.get("startNumber")), 0, int(template.get("timescale"))
                    for entry in template.iterfind("{*}SegmentTimeline/{urn:mpeg:dash:schema:mpd:2011}S"):
                        number, ticks = int(entry.get("n", number)), int(entry.get("t", ticks))
                        for _ in range(int(entry.get("r", 0)) + 1):
                            segment, label = segments.get(number), f"{track} msn={number}"
                            listed.add((track, number))
                            if not segment or not segment.samples:
                                self.add_finding("DASH lists a missing segment", label)
                            elif (
                                abs(
                                    error_s := ticks / timescale
                                    - get_media_time(segment.samples[0])
                                    - segment.samples[0].run.first_time_s
                                )
                                > 0.1
                            ):
                                self.add_finding("DASH time", f"{label} is off by {error_s:.2f} s")
                            elif not template.get("initialization").endswith(segment.init_uri):
                                self.add_finding("DASH section", label)
                            number, ticks = number + 1, ticks + int(entry.get("d"))
        by_track = {
            track: [segment.msn for segment in segments if segment.samples and (track, segment.msn) not in listed]
            for track, segments in self.timelines.items()
        }
        if omitted := {track: numbers for track, numbers in by_track.items() if len(numbers) > 2}:
            self.add_finding("DASH omits segments", str(omitted))

    async def read_recordings(self) -> set[bytes]:
        recorded, path = set(), f"/v1/streams/{self.name}/sources"
        response = await self.cluster.send_to_origin(path, scope="admin")
        self.sources = json.loads(response.body)["sources"] if response.is_success else []
        for source in self.sources:
            for track in source["tracks"]:
                response = await self.cluster.send_to_origin(
                    f"{path}/{source['id']}/tracks/{track['name']}", scope="admin"
                )
                if not response.is_success and track["ranges"]:
                    self.add_finding("unavailable", f"{source['id']}/{track['name']}: {response.describe()}")
                data = [sample.data for sample in parse_samples(response.body)] if response.is_success else []
                if len(set(data)) < len(data):
                    self.add_finding("recorded twice", f"{source['id']}/{track['name']}")
                recorded.update(data)
        return recorded

    def check_publication(self, published: list[Sample], runs: list[Run]) -> None:
        """A confirmed sample that decodes must be published, unless another run's media of about that time is."""
        published_data = {sample.data for sample in published}
        times = collections.defaultdict(set)
        for sample in published:
            times[sample.run.name].add(round(sample.sent_at))
        for run in runs:
            overlapping = [
                other
                for other in runs
                if other is not run
                and other.samples
                and run.samples
                and other.started_at < max(samples[-1].sent_at for samples in run.samples.values() if samples) - 0.5
                and run.started_at < max(samples[-1].sent_at for samples in other.samples.values() if samples) - 0.5
            ]
            other_times = {
                second + step for other in overlapping for second in times[other.name] for step in range(-3, 4)
            }
            for samples in run.samples.values():
                missing, is_decodable = [], False
                for previous, sample in zip([None, *samples], samples):
                    is_decodable = sample.is_confirmed and (
                        sample.is_key or (is_decodable and is_next(previous, sample))
                    )
                    if is_decodable and sample.data not in published_data and round(sample.sent_at) not in other_times:
                        missing.append(sample)
                if missing:
                    self.add_finding("unpublished", format_ranges(missing))

    async def check_history(self, runs=None, is_publication_checked=True) -> None:
        """Checks the stream's timeline, and the confirmed samples of `runs`, by default all."""
        runs = self.runs if runs is None else runs
        self.timelines = {
            track: await self.read_timeline(track, path) for track, path in (await self.list_directories()).items()
        }
        for track, segments in self.timelines.items():
            self.check_timeline(track, segments)
        self.check_alignment()
        if self.timelines:
            await self.check_dash_manifest()
        recorded = await self.read_recordings()
        published = [
            sample for segments in self.timelines.values() for segment in segments for sample in segment.samples
        ]
        confirmed = [
            sample for run in runs for samples in run.samples.values() for sample in samples if sample.is_confirmed
        ]
        self.cluster.counts.update(confirmed_samples=len(confirmed), published_samples=len(published))
        if lost := [sample for sample in confirmed if sample.data not in recorded]:
            self.add_finding("lost", format_ranges(lost))
        if excluded := [sample for sample in published if not any(sample.run is run for run in runs)]:
            self.add_finding("deleted run is published", format_ranges(excluded))
        if is_publication_checked:
            self.check_publication(published, runs)

    def format_report(self) -> str:
        lines = [
            f"  run {run.name} at {run.started_at:.1f} {run.upload_mode} named={run.is_named} retry={run.retry_count} {','.join(run.gateways)} "
            f"{run.dropouts or run.pauses or ''} {dict(run.statuses)} confirmed: {format_ranges([sample for sample in next(iter(run.samples.values()), []) if sample.is_confirmed])}"
            for run in self.runs
        ]
        for track, segments in self.timelines.items():
            periods = []
            for _, period in itertools.groupby(segments, lambda segment: segment.discontinuity):
                groups = [list(group) for _, group in itertools.groupby(period, lambda segment: segment.is_gap)]
                periods.append(
                    f"#{groups[0][0].msn} "
                    + " ".join(
                        f"gap*{len(group)}"
                        if group[0].is_gap
                        else format_ranges([sample for segment in group for sample in segment.samples]).replace(
                            f"/{track}[", "["
                        )
                        for group in groups
                    )
                )
            lines.append(f"  {track:6} {' | '.join(periods)}")
        for kind in dict.fromkeys(kind for kind, _ in self.findings):
            messages = list(dict.fromkeys(message for other, message in self.findings if other == kind))
            lines.append(f"  VIOLATION {kind} ({len(messages)}): {'; '.join(messages[:3])}")
        return "\n".join(lines)
