"""Parsers of HLS playlists, and the rules that one playlist must satisfy by itself."""

import gzip
import re
from dataclasses import dataclass, field
from datetime import datetime
from functools import lru_cache
from urllib.parse import urljoin

from .client import Response

Position = tuple[int, int]
Attributes = dict[str, str]

resolve_uri = lru_cache(maxsize=1 << 16)(lambda base, uri: str(urljoin(base, uri)))


@dataclass(slots=True)
class Part:
    position: Position
    path: str
    duration_s: float
    independent: bool
    gap: bool


@dataclass(slots=True)
class Segment:
    """A segment. `path` is empty while it is open."""

    msn: int
    discontinuity_count: int
    init_path: str = ""
    date: float | None = None
    path: str = ""
    duration_s: float = 0.0
    gap: bool = False
    parts: list[Part] = field(default_factory=list)


@dataclass
class MediaPlaylist:
    text: str
    segments: list[Segment] = field(default_factory=list)
    tags: dict[str, str] = field(default_factory=dict)
    hint_path: str = ""
    reports: dict[str, Position] = field(default_factory=dict)

    @property
    def parts(self) -> list[Part]:
        return [part for segment in self.segments for part in segment.parts]

    @property
    def last_position(self) -> Position:
        """The highest listed position. The part is -1 for a segment without part tags."""
        if not self.segments:
            return (-1, -1)
        return (self.segments[-1].msn, len(self.segments[-1].parts) - 1)

    @property
    def next_position(self) -> Position:
        """The lowest position that is not listed."""
        if not self.segments:
            return (int(self.tags.get("MEDIA-SEQUENCE", 0)), 0)
        last = self.segments[-1]
        return (last.msn + 1, 0) if last.path else (last.msn, len(last.parts))

    @property
    def ended(self) -> bool:
        return "ENDLIST" in self.tags


def decode_text(response: Response) -> str:
    compressed = response.headers.get("content-encoding") == "gzip"
    return (gzip.decompress(response.body) if compressed else response.body).decode()


def parse_attributes(text: str) -> Attributes:
    return {name: value.strip('"') for name, value in re.findall(r'([A-Z0-9-]+)=("[^"]*"|[^,]*)', text)}


def parse_multivariant(path: str, text: str) -> tuple[list[Attributes], list[Attributes]]:
    """Returns the variants and the renditions, each with a resolved URI."""
    variants = [
        parse_attributes(attributes) | {"URI": resolve_uri(path, uri)}
        for attributes, uri in re.findall(r"^#EXT-X-STREAM-INF:(.*)\n(.*)", text, re.MULTILINE)
    ]
    renditions = [parse_attributes(line) for line in re.findall(r"^#EXT-X-MEDIA:(.*)", text, re.MULTILINE)]
    return variants, [entry | {"URI": resolve_uri(path, entry["URI"])} for entry in renditions if "URI" in entry]


def parse_media_playlist(path: str, text: str) -> MediaPlaylist:
    playlist = MediaPlaylist(text)
    segment = Segment(0, 0)
    for line in filter(None, text.splitlines()):
        if line.startswith("#"):
            tag, _, value = line.removeprefix("#EXT-X-").partition(":")
            playlist.tags[tag] = value
            _apply_tag(playlist, segment, path, tag, value)
            continue
        segment.path = resolve_uri(path, line)
        playlist.segments.append(segment)
        # Rounding to microseconds keeps floating-point errors from adding up.
        next_date = None if segment.date is None else round(segment.date + segment.duration_s, 6)
        segment = Segment(segment.msn + 1, segment.discontinuity_count, segment.init_path, next_date)
    if segment.parts:
        playlist.segments.append(segment)
    return playlist


def find_syntax_errors(playlist: MediaPlaylist, expects_part: bool = True) -> list[str]:
    """Returns the requirements of the HLS specification that `playlist` breaks. Only an expected part needs a hint."""
    target_s = int(playlist.tags["TARGETDURATION"])
    part_target_s = float(parse_attributes(playlist.tags.get("PART-INF", "")).get("PART-TARGET", 0))
    control = parse_attributes(playlist.tags.get("SERVER-CONTROL", ""))
    live = not playlist.ended
    requirements = {
        "starts with EXTM3U": playlist.text.startswith("#EXTM3U\n"),
        "has a hint unless it has ended": live == bool(playlist.hint_path) or (live and not expects_part),
        "has CAN-BLOCK-RELOAD": not live or control.get("CAN-BLOCK-RELOAD") == "YES",
        "PART-HOLD-BACK >= 3 part targets": not live or float(control["PART-HOLD-BACK"]) >= 3 * part_target_s - 1e-9,
        "CAN-SKIP-UNTIL >= 6 target durations": float(control.get("CAN-SKIP-UNTIL", "inf")) >= 6 * target_s,
        "EXTINF <= TARGETDURATION": all(int(entry.duration_s + 0.5) <= target_s for entry in playlist.segments),
        "DURATION <= PART-TARGET": all(part.duration_s <= part_target_s for part in playlist.parts),
        "segments have dates": all(entry.date is not None for entry in playlist.segments),
        "sequence numbers fit in 64 bits": playlist.last_position[0] < 1 << 64,
        "EXTINF is the sum of its parts": all(
            abs(sum(part.duration_s for part in entry.parts) - entry.duration_s) < 0.002
            for entry in playlist.segments
            if entry.path and entry.parts
        ),
    }
    return [requirement for requirement, satisfied in requirements.items() if not satisfied]


def _apply_tag(playlist: MediaPlaylist, segment: Segment, base_path: str, tag: str, value: str) -> None:
    attributes = parse_attributes(value) if "URI=" in value else {}
    path = resolve_uri(base_path, attributes.get("URI", ""))
    match tag:
        case "MEDIA-SEQUENCE":
            segment.msn = int(value)
        case "SKIP":
            segment.msn += int(parse_attributes(value)["SKIPPED-SEGMENTS"])
        case "DISCONTINUITY-SEQUENCE":
            segment.discontinuity_count = int(value)
        case "DISCONTINUITY":
            segment.discontinuity_count += 1
        case "MAP":
            segment.init_path = path
        case "PROGRAM-DATE-TIME":
            segment.date = datetime.fromisoformat(value).timestamp()
        case "#EXTINF":
            segment.duration_s = float(value.partition(",")[0])
        case "GAP":
            segment.gap = True
        case "PART":
            position = (segment.msn, len(segment.parts))
            segment.parts.append(
                Part(position, path, float(attributes["DURATION"]), "INDEPENDENT" in attributes, "GAP" in attributes)
            )
        case "PRELOAD-HINT":
            playlist.hint_path = path
        case "RENDITION-REPORT":
            playlist.reports[path] = (int(attributes["LAST-MSN"]), int(attributes.get("LAST-PART", -1)))
