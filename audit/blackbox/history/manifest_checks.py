"""Compares DASH manifests with the uploads."""

import re

from ..manifest import Manifest, Period, TimelineSegment, parse_manifest
from . import script
from .multivariant_checks import classify_death
from .record import Exchange
from .verdict import Check, Verdict


def check_manifest(verdict: Verdict, exchange: Exchange) -> None:
    history, manifest = verdict.history, parse_manifest(exchange.path, exchange.text)
    numbers = history.get_clip_numbers(exchange.clip) if exchange.clip else range(script.SEGMENT_COUNT)
    for period in manifest.periods:
        for segment in period.segments:
            check_segment(verdict, exchange, segment)
            check_presentation_time(verdict, exchange, manifest, numbers, segment)
    check_listing(verdict, exchange, manifest, numbers)
    check_events(verdict, exchange, manifest)
    check_end(verdict, exchange, manifest, numbers)
    for track in script.FIRST_MSNS:
        if not exchange.clip and classify_death(history, track, exchange)[1]:
            is_dropped = all(segment.track != track for segment in manifest.periods[-1].segments)
            verdict.require(Check.DASH_DEAD_TRACK, is_dropped, exchange, f"the last period has the dead track {track}")


def check_segment(verdict: Verdict, exchange: Exchange, segment: TimelineSegment) -> None:
    history, track, msn = verdict.history, segment.track, segment.number
    durations_us = [script.get_part_count(track, msn) * script.PART_DURATION_US]
    if exchange.sent < history.get_closure(track, msn).acknowledged:
        durations_us.append(script.SEGMENT_DURATION_US)
    sources = script.list_tracks(msn) if track == script.TEXT_TRACK else [track]
    is_right = (
        script.get_part_count(track, msn)
        and any(history.get_first_write(source, msn).sent < exchange.received for source in sources)
        and re.search(rf"/{track}/(\w+-)?s{msn}\.m4s", segment.path)
        and segment.decode_time_us == script.get_decode_time_us(msn)
        and segment.duration_us in durations_us
    )
    verdict.require(Check.DASH_SEGMENT, is_right, exchange, segment)
    if track != script.TEXT_TRACK and segment.init_path in verdict.inits:
        verdict.require_equal(
            Check.DASH_INIT, verdict.inits[segment.init_path], script.build_init(track, msn), exchange
        )


def check_presentation_time(
    verdict: Verdict, exchange: Exchange, manifest: Manifest, numbers: range, segment: TimelineSegment
) -> None:
    """A player that joined live keeps program dates. For others, the time starts at 0 and omits the encoder's outage."""
    if manifest.is_static and "reload" not in exchange.query:
        expected_us = (segment.number - numbers[0]) * script.SEGMENT_DURATION_US
    else:
        expected_us = verdict.history.get_date_us(segment.number)
    verdict.require_equal(Check.DASH_TIME, segment.presentation_time_us, expected_us, exchange)


def check_listing(verdict: Verdict, exchange: Exchange, manifest: Manifest, numbers: range) -> None:
    """Requires each segment once, from when it has begun and its period must be listed."""
    history = verdict.history
    listed = [(segment.track, segment.number) for segment in manifest.segments]

    def list_begun_tracks(msn: int) -> list[str]:
        tracks = script.list_tracks(msn)
        return [track for track in tracks if history.get_first_write(track, msn).acknowledged < exchange.sent]

    expected = set()
    for msn in numbers:
        tracks, first_msn = list_begun_tracks(msn), max(start for start in script.PERIOD_START_MSNS if start <= msn)
        if tracks == script.list_tracks(msn):
            tracks.append(script.TEXT_TRACK)
        elif list_begun_tracks(first_msn) != script.list_tracks(first_msn):
            continue
        expected |= {(track, msn) for track in tracks if script.get_part_count(track, msn)}
    missing, foreign = sorted(expected - set(listed)), [key for key in listed if key[1] not in numbers]
    is_right = not missing and not foreign and len(listed) == len(set(listed))
    check = Check.DASH_CLIP if exchange.clip else Check.DASH_READ_BARRIER
    verdict.require(check, is_right, exchange, f"of {numbers}, it repeats a segment, lacks {missing} or has {foreign}")


def check_events(verdict: Verdict, exchange: Exchange, manifest: Manifest) -> None:
    for period in manifest.periods:
        if period.segments:
            verdict.require_equal(
                Check.DASH_EVENTS, period.event_times_us, list_expected_events(verdict, exchange, period), exchange
            )


def list_expected_events(verdict: Verdict, exchange: Exchange, period: Period) -> dict[str, int]:
    """Returns the presentation times of the events that start in `period`, and of the others that it may have.

    An event that overlaps the start of a clip can begin before the period, and then has the period's start.
    """
    history, first = verdict.history, min(period.segments, key=lambda segment: segment.number)
    start_us = history.get_date_us(first.number)
    end_us = history.get_date_us(max(segment.number for segment in period.segments)) + script.SEGMENT_DURATION_US
    return {
        name: max(first.presentation_time_us + event.date_us - start_us, period.start_us)
        for name, event in history.events.items()
        if start_us <= event.date_us < end_us
        or (name in period.event_times_us and event.write.sent < exchange.received)
    }


def check_end(verdict: Verdict, exchange: Exchange, manifest: Manifest, numbers: range) -> None:
    history = verdict.history
    has_clip_end = exchange.clip and exchange.clip.end_us
    if manifest.is_static:
        end = history.get_closure("v1", numbers[-1]) if has_clip_end else history.end
        is_right = end.sent < exchange.received
    else:
        has_ended = history.end.acknowledged < exchange.sent or (
            has_clip_end and history.count_complete_segments(exchange.sent) > numbers.stop
        )
        # A player that reloads first gets dynamic manifests with the final segments.
        is_right = not has_ended or "reload" in exchange.query
    verdict.require(Check.DASH_END, is_right, exchange, f"is_static={manifest.is_static} for {numbers}")
