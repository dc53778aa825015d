"""An index over the conformance suite's playlist parser, for tracks with PARTS_PER_SEGMENT parts in each segment."""

from dataclasses import dataclass, field

from blackbox.playlist import parse_media_playlist

PARTS_PER_SEGMENT = 6


@dataclass
class Playlist:
    first_msn: int = 0
    last_position: int = -1
    parts: dict = field(default_factory=dict)  # position -> URI
    segments: dict = field(default_factory=dict)  # msn -> URI
    inits: dict = field(default_factory=dict)  # msn -> URI
    discontinuities: dict = field(default_factory=dict)  # msn -> discontinuity sequence
    dates: dict = field(default_factory=dict)
    gaps: set = field(default_factory=set)
    hint: str | None = None
    has_ended: bool = False


def parse_playlist(text: str) -> Playlist:
    parsed = parse_media_playlist("", text)
    playlist = Playlist(
        int(parsed.tags.get("MEDIA-SEQUENCE", 0)), hint=parsed.hint_path or None, has_ended=parsed.ended
    )
    for segment in parsed.segments:
        msn, first_position = segment.msn, segment.msn * PARTS_PER_SEGMENT
        playlist.inits[msn], playlist.discontinuities[msn] = segment.init_path, segment.discontinuity_count
        playlist.parts |= {first_position + index: part.path for index, part in enumerate(segment.parts)}
        playlist.last_position = first_position + (PARTS_PER_SEGMENT if segment.path else len(segment.parts)) - 1
        if segment.path:
            playlist.segments[msn] = segment.path
        if segment.date is not None:
            playlist.dates[msn] = round(segment.date, 3)
        if segment.gap:
            playlist.gaps.add(msn)
    return playlist
