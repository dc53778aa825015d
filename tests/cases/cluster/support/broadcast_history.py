"""Scripted runs with encryption, subtitles and advert markers, and the checks of those features."""

import asyncio
import base64
import hashlib
import itertools
import re
import struct
from dataclasses import dataclass, field

from blackbox.playlist import parse_attributes

from .boxes import build_box, edit_boxes, list_boxes, split_boxes
from .encryption import protect_init
from .environment import get_time
from .events import build_splice_insert, parse_date_ranges
from .ingest_history import Run, Sample, Stream, get_media_time, parse_samples, parse_segments
from .scripted_encoder import TIMESCALE

TEXT_TRACK = "subtitles"
MARKER_LEAD_S = 6


def compute_iv(sample: Sample) -> bytes:
    return hashlib.sha256(sample.data).digest()[:8]


def list_keys(text: str) -> dict[int, str]:
    """Returns the `EXT-X-KEY` tags that apply to each complete segment of a playlist."""
    msn = sum(int(number) for number in re.findall(r"(?:MEDIA-SEQUENCE:|SKIPPED-SEGMENTS=)(\d+)", text))
    keys, tags = {}, {}
    for line in text.splitlines():
        if line.startswith("#EXT-X-KEY:"):
            tags = {} if "METHOD=NONE" in line else tags | {parse_attributes(line).get("KEYFORMAT"): line}
        elif line and not line.startswith("#"):
            keys[msn], msn = " ".join(sorted(tags.values())), msn + 1
    return keys


def list_date_ranges(text: str) -> dict[str, dict]:
    return {attributes["ID"]: attributes for attributes in parse_date_ranges(text)}


@dataclass(eq=False)
class BroadcastRun(Run):
    """Has a key of its own, a cue for each segment, and a marker in every fifth segment of its first track."""

    cues: dict = field(default_factory=dict)  # The text of each cue, and its upload as a sample
    markers: dict = field(default_factory=dict)  # Each SCTE-35 section, and the sample that it precedes

    @property
    def key_id(self) -> bytes:
        return hashlib.sha256(f"{self.stream.name}/{self.name}".encode()).digest()[:16]

    def build_init(self, track: str) -> bytes:
        return protect_init(super().build_init(track), self.key_id)

    def build_fragment(self, samples: list[Sample], is_marked: bool) -> bytes:
        boxes = dict(split_boxes(super().build_fragment(samples, is_marked)))
        vectors = b"".join(map(compute_iv, samples))
        sizes = build_box(b"saiz", bytes(4), bytes([8]), struct.pack(">I", len(samples)))
        offsets = build_box(b"saio", struct.pack(">3I", 0, 1, 8 + len(boxes[b"moof"]) + len(sizes) + 20 + 16))
        added = sizes + offsets + build_box(b"senc", struct.pack(">2I", 0, len(samples)), vectors)
        moof = edit_boxes(build_box(b"moof", boxes[b"moof"]), b"traf", lambda content: content + added)
        moof = edit_boxes(moof, b"trun", lambda run: run[:8] + struct.pack(">I", len(moof) + 8) + run[12:])
        prefix, first = build_box(b"styp", b"msdh", bytes(4)) * is_marked, samples[0]
        if is_marked and first.track == self.tracks[0] and first.index % 300 == 60:
            event_id = int.from_bytes(compute_iv(first)[:4], "big")
            self.markers[section := build_splice_insert(event_id, duration_s=10)] = first
            start_ticks = first.decode_time + MARKER_LEAD_S * TIMESCALE
            header = struct.pack(">2IQ2I", 1 << 24, TIMESCALE, start_ticks, 10 * TIMESCALE, event_id)
            prefix += build_box(b"emsg", header, b"urn:scte:scte35:2013:bin\0\0", section)
        return prefix + moof + build_box(b"mdat", boxes[b"mdat"])

    async def send_track(self, track: str, duration_s: float) -> None:
        tasks = [super().send_track(track, duration_s)]
        await asyncio.gather(*tasks, *([self.send_cues(duration_s)] if track == self.tracks[0] else []))

    async def send_cues(self, duration_s: float) -> None:
        """Sends the cue for the time from 0.5 to 1.5 s of each segment, two segments ahead of its video."""
        for start_s in range(0, int(duration_s) - 1, 2):
            await asyncio.sleep(self.started_at + start_s - 4 - get_time())
            text = f"cue-{self.name}-{start_s}"
            times = (f"{second // 60:02}:{second % 60:02}.500" for second in (start_s, start_s + 1))
            body = f"WEBVTT\n\n{' --> '.join(times)}\n{text}\n".encode()
            self.cues[text] = upload = Sample(body, start_s * TIMESCALE, 0, True, self, sent_at=get_time())
            path = f"{TEXT_TRACK}/{start_s // 2 + 1}.vtt?language=en"
            self.stream.uploads += [
                asyncio.create_task(self.send_file(gateway, path, [body, None], [upload])) for gateway in self.gateways
            ]


class BroadcastStream(Stream):
    """A stream of `BroadcastRun`s."""

    async def list_directories(self) -> dict[str, str]:
        directories = await super().list_directories()
        self.text_directory = directories.pop(TEXT_TRACK, "")
        return directories

    async def check_dash_manifest(self) -> None:
        self.timelines[TEXT_TRACK] = segments = self.timelines[self.runs[0].tracks[0]]
        finding_count = len(self.findings)
        await super().check_dash_manifest()
        del self.timelines[TEXT_TRACK]
        # The video stands in for the text track, whose segments have no samples to compare.
        self.findings[finding_count:] = [item for item in self.findings[finding_count:] if TEXT_TRACK not in item[1]]
        directories = await self.list_directories()
        for track, directory in directories.items():
            await self.check_encryption(track, directory)
        await self.check_cues(segments)
        self.check_markers(segments, (await self.fetch_file(directories[self.runs[0].tracks[0]] + "dvr.m3u8")).decode())

    async def check_encryption(self, track: str, directory: str) -> None:
        keys = list_keys((await self.fetch_file(directory + "dvr.m3u8")).decode())
        for segment in (segment for segment in self.timelines[track] if segment.uri and segment.samples):
            body, key_id = self.bodies[directory + segment.uri], segment.samples[0].run.key_id
            vectors = b"".join(box[8:] for box in list_boxes(body, b"senc"))
            self.cluster.counts["encrypted_segments"] += 1
            if vectors != b"".join(map(compute_iv, parse_samples(body))):
                self.add_finding("wrong IV", f"{track} msn={segment.msn}")
            if not any(form in keys[segment.msn] for form in (key_id.hex(), base64.b64encode(key_id).decode()[:21])):
                self.add_finding("wrong key", f"{track} msn={segment.msn}: {keys[segment.msn]}")

    async def check_cues(self, video: list) -> None:
        """A cue is shown with its own run's video, and never early. A confirmed cue of published video is shown."""
        playlist = await self.fetch_file(self.text_directory + "dvr.m3u8") if self.text_directory else b""
        videos, shown = {segment.msn: segment for segment in video}, {}
        cues = {text: cue for run in self.runs for text, cue in run.cues.items()}
        for segment in parse_segments((playlist or b"").decode()):
            uris = [] if segment.is_gap else [segment.uri] if segment.uri else [part[0] for part in segment.parts]
            body = b"".join([await self.fetch_file(self.text_directory + uri) or b"" for uri in uris])
            samples = videos[segment.msn].samples if segment.msn in videos else []
            for text in set(re.findall(r"cue-\w+-\d+", body.decode())) if samples else []:
                cue_s = cues[text].decode_time / TIMESCALE + 0.5
                shown.setdefault(text, get_media_time(samples[0]) - cue_s)
                if cues[text].run is not samples[0].run or get_media_time(samples[-1], True) < cue_s - 0.05:
                    self.add_finding("misplaced cue", f"{text} in msn={segment.msn}")
        self.cluster.counts.update(cues=len(shown), late_cues=sum(delay_s > 1 for delay_s in shown.values()))
        for segment in (segment for segment in video if len(segment.samples) == 60):
            first = segment.samples[0]
            text = f"cue-{first.run.name}-{round(get_media_time(first))}"
            if text in cues and cues[text].is_confirmed and text not in shown:
                self.add_finding("missing cue", f"{text} of msn={segment.msn}, replies {cues[text].statuses}")

    def check_markers(self, video: list, text: str) -> None:
        """Each marker of published video is listed once, at its date, and no other is."""
        listed = [item for item in list_date_ranges(text).values() if item["ID"].startswith("scte35:")]
        self.cluster.counts["markers"] += len(listed)
        published = {sample for segment in video for sample in segment.samples}
        markers = {f"0x{section.hex()}": sample for run in self.runs for section, sample in run.markers.items()}
        counts = {
            key: len(list(group))
            for key, group in itertools.groupby(sorted(item["SCTE35-OUT"].lower() for item in listed))
        }
        for section, sample in markers.items():
            is_run_published = any(other.run is sample.run for other in published)
            allowed = (1,) if sample in published else (0, 1) if is_run_published else (0,)
            if (count := counts.pop(section, 0)) not in allowed:
                self.add_finding("marker", f"{count} tags for {sample.run.name} at {get_media_time(sample):.1f} s")
        if counts:
            self.add_finding("marker", f"unknown sections {list(counts)}")
