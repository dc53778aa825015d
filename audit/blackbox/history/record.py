"""What the publisher and the viewers sent and received. Times are monotonic, and serve only to order requests."""

import json
import math
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from ..client import Headers
from . import script


@dataclass
class Write:
    """A change of the stream, which took effect between its first attempt and its acknowledgement."""

    sent: float = field(default_factory=time.monotonic)
    acknowledged: float = math.inf


@dataclass
class UploadedPart:
    body: bytes
    write: Write
    location: str = ""


@dataclass
class Cue:
    """The times are decode times of the encoder's run `run_index`."""

    run_index: int
    start_us: int
    end_us: int


@dataclass
class Event:
    date_us: int
    duration_s: int
    write: Write


@dataclass(frozen=True)
class Clip:
    start_us: int
    end_us: int | None

    @property
    def query(self) -> str:
        return f"?start={self.start_us / 1e6:.3f}" + (f"&end={self.end_us / 1e6:.3f}" if self.end_us else "")


@dataclass(frozen=True)
class Exchange:
    """One request of a viewer. `clip` is the range from which its path derives, and `body` is decompressed."""

    edge: str
    protocol: str
    target: str
    byte_range: str
    clip: Clip | None
    sent: float
    received: float
    status: int
    complete: bool
    headers: Headers
    body: bytes

    def __str__(self) -> str:
        return f"{self.edge} {self.protocol} {self.target} {self.byte_range} at {self.sent:.3f} -> {self.status}"

    @property
    def path(self) -> str:
        return urlsplit(self.target).path

    @property
    def query(self) -> dict[str, str]:
        return dict(parse_qsl(urlsplit(self.target).query))

    @property
    def succeeded(self) -> bool:
        return self.complete and self.status in (200, 206)

    @property
    def text(self) -> str:
        return self.body.decode()


@dataclass
class History:
    """`closures` has the write that completed each segment or declared it as a gap. The keys are (track, msn)."""

    first_date_us: int
    tracks: dict[str, Write] = field(default_factory=dict)
    parts: dict[tuple[str, int], list[UploadedPart]] = field(default_factory=dict)
    closures: dict[tuple[str, int], Write] = field(default_factory=dict)
    cues: dict[str, Cue] = field(default_factory=dict)
    events: dict[str, Event] = field(default_factory=dict)
    end: Write = field(default_factory=lambda: Write(math.inf))
    encoded_segments: list[bytes] = field(default_factory=list)
    exchanges: list[Exchange] = field(default_factory=list)

    def get_date_us(self, msn: int) -> int:
        return self.first_date_us + script.get_date_offset_us(msn)

    def get_clip_numbers(self, clip: Clip) -> range:
        """Returns the numbers of the segments that `clip` overlaps once the stream has ended."""
        numbers = [
            msn
            for msn in range(script.SEGMENT_COUNT)
            if clip.start_us < self.get_date_us(msn) + script.SEGMENT_DURATION_US
            and self.get_date_us(msn) < (clip.end_us or math.inf)
        ]
        return range(numbers[0], numbers[-1] + 1)

    def get_first_write(self, track: str, msn: int) -> Write:
        """Returns the write that began segment `msn` of `track`, or declared it as a gap."""
        parts = self.parts.get((track, msn))
        return parts[0].write if parts else self.get_closure(track, msn)

    def get_closure(self, track: str, msn: int) -> Write:
        return self.closures.get((track, msn), Write(math.inf))

    def count_complete_segments(self, before: float) -> int:
        """Returns the number of segments whose completion in every track was acknowledged at time `before`."""
        complete = (
            msn + 1
            for msn in range(script.SEGMENT_COUNT)
            if all(self.get_closure(track, msn).acknowledged < before for track in script.list_tracks(msn))
        )
        return max(complete, default=0)

    def write_json(self, path: Path) -> None:
        fields = {
            name: {str(key): item for key, item in value.items()} if isinstance(value, dict) else value
            for name, value in asdict(self).items()
        }
        path.write_text(json.dumps(fields, default=lambda body: body.decode("latin-1")))


def get_track_name(path: str) -> str:
    """Returns the track to which the playlist or media file at `path` belongs."""
    return path.split("/")[-2]
