"""Compares the tracks of multivariant playlists with those that had media."""

from ..playlist import parse_multivariant
from . import script
from .record import Exchange, History, get_track_name
from .verdict import Check, Verdict


def check_multivariant(verdict: Verdict, exchange: Exchange) -> None:
    history = verdict.history
    variants, renditions = parse_multivariant(exchange.path, exchange.text)
    offered = {get_track_name(entry["URI"]): entry for entry in variants + renditions}
    numbers = history.get_clip_numbers(exchange.clip) if exchange.clip else range(script.SEGMENT_COUNT)
    check = Check.CLIP_TRACK_LIST if exchange.clip else Check.TRACK_LIST
    verdict.require(check, script.TEXT_TRACK in offered, exchange, "the text track is missing")
    for track in script.FIRST_MSNS:
        writes = [history.parts[track, msn][0].write for msn in numbers if script.get_part_count(track, msn)]
        may_be_dead, is_dead = classify_death(history, track, exchange)
        if exchange.clip:
            may_be_offered = bool(writes) and history.tracks[track].sent < exchange.received
        else:
            may_be_offered = history.tracks[track].sent < exchange.received
        if exchange.clip:
            keeps_dead_tracks = not track.startswith("v") or numbers.stop < history.count_complete_segments(
                exchange.sent
            )
        else:
            keeps_dead_tracks = exchange.path.endswith("dvr.m3u8")
        if not may_be_offered:
            verdict.require(check, track not in offered, exchange, f"{track} is offered without media")
        elif writes[0].acknowledged < exchange.sent and (keeps_dead_tracks or not may_be_dead):
            verdict.require(check, track in offered, exchange, f"{track} is missing")
        if is_dead and not exchange.clip:
            is_right = offered.get(track, {}).get("DEFAULT") != "YES" if keeps_dead_tracks else track not in offered
            verdict.require(Check.DEAD_TRACK, is_right, exchange, f"the dead track {track} is offered, or the default")


def classify_death(history: History, track: str, exchange: Exchange) -> tuple[bool, bool]:
    """Returns whether `track` was dead at some time of `exchange`, and whether it was so throughout."""
    numbers = script.list_dead_numbers(track)
    if not numbers:
        return False, False
    death, resumption = history.get_closure(track, numbers.start), history.get_first_write(track, numbers.stop)
    return (
        death.sent < exchange.received and exchange.sent < resumption.acknowledged,
        death.acknowledged < exchange.sent and exchange.received < resumption.sent,
    )
