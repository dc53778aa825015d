"""The evidence of one run under load: uploads, requests, and the state of nodes and links."""

import hashlib
import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Literal

from .client import Response
from .playlist import Position

PARTS_PER_SEGMENT = 6


@dataclass
class Outcome:
    sent: float
    started: float
    ended: float
    status: int
    complete: bool
    retry_after: str
    summary: str

    @classmethod
    def from_response(cls, response: Response) -> "Outcome":
        summary = f"{response.request} -> {response.status}" if response.succeeded else str(response)
        retry_after = response.headers.get("retry-after", "")
        return cls(
            response.sent, response.started, response.ended, response.status, response.complete, retry_after, summary
        )

    @property
    def succeeded(self) -> bool:
        return self.complete and 200 <= self.status < 300


@dataclass
class Upload:
    """`index` counts a track's parts in the encoder's order."""

    track: str
    index: int
    body: bytes
    location: str
    outcome: Outcome


@dataclass
class MediaRequest:
    """A request for the parts `indexes`, joined, from byte `offset`."""

    edge: str
    track: str
    indexes: range
    offset: int
    source: Literal["hint", "listing", "rewind"]
    length: int
    digest: str
    outcome: Outcome


@dataclass
class PlaylistRequest:
    """`awaited_index` is the part of a blocking reload. `continuous` viewers always keep one open."""

    viewer: int
    continuous: bool
    edge: str
    track: str
    path: str
    awaited_index: int | None
    text: str
    outcome: Outcome


@dataclass
class Topology:
    """From `start` on, these nodes and undirected links do not work. `starting_nodes` may work already."""

    start: float
    failed_nodes: frozenset[str] = frozenset()
    failed_links: frozenset[frozenset[str]] = frozenset()
    starting_nodes: frozenset[str] = frozenset()
    description: str = "no fault"

    def is_connected(self, first: str, second: str) -> bool:
        pair = frozenset((first, second))
        return not pair & self.failed_nodes and pair not in self.failed_links


@dataclass
class Record:
    """`host_stalls` are the periods in which the audit itself was not scheduled."""

    first_msn: int
    origins: list[str]
    shields: list[str]
    topologies: list[Topology]
    one_way_delay_s: float
    part_duration_s: float
    uploads: list[Upload] = field(default_factory=list)
    media: list[MediaRequest] = field(default_factory=list)
    playlists: list[PlaylistRequest] = field(default_factory=list)
    host_stalls: list[tuple[float, float]] = field(default_factory=list)

    def to_position(self, index: int) -> Position:
        return self.first_msn + index // PARTS_PER_SEGMENT, index % PARTS_PER_SEGMENT

    def to_index(self, position: Position) -> int:
        return (position[0] - self.first_msn) * PARTS_PER_SEGMENT + position[1] % PARTS_PER_SEGMENT

    def write_json(self, path: Path) -> None:
        """Saves the record, with digests in place of upload bodies."""
        path.write_text(
            json.dumps(
                asdict(self), default=lambda value: compute_digest(value) if isinstance(value, bytes) else list(value)
            )
        )


def compute_digest(data: bytes | bytearray) -> str:
    return hashlib.sha256(data).hexdigest()
