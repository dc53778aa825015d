"""Compares HLS media playlists with the uploads."""

import math
import re
from datetime import datetime

from ..playlist import MediaPlaylist, Segment, find_syntax_errors, parse_attributes, parse_media_playlist
from . import script
from .record import Clip, Exchange, get_track_name
from .verdict import Check, Verdict

CLIP_END_TOLERANCE_US = 100_000


def check_playlist(verdict: Verdict, exchange: Exchange) -> None:
    playlist, track = parse_media_playlist(exchange.path, exchange.text), get_track_name(exchange.path)
    check_syntax(verdict, exchange, track, playlist)
    for segment in playlist.segments:
        check_entry(verdict, exchange, track, segment)
    check_reports(verdict, exchange, playlist)
    check_newest_position(verdict, exchange, track, playlist)
    if track != script.TEXT_TRACK:
        check_events(verdict, exchange, track, playlist)
    if exchange.clip:
        check_clip(verdict, exchange, track, playlist, exchange.clip)
    else:
        check_span(verdict, exchange, playlist)


def check_syntax(verdict: Verdict, exchange: Exchange, track: str, playlist: MediaPlaylist) -> None:
    """A dead audio track has no next part. Nor has a playlist that has reached the end of its stream or clip."""
    msn, part = playlist.next_position
    listed_end_us = verdict.history.get_date_us(msn) + part * script.PART_DURATION_US
    clip_end_us = (exchange.clip and exchange.clip.end_us) or math.inf
    has_reached_end = msn == script.SEGMENT_COUNT or listed_end_us >= clip_end_us - CLIP_END_TOLERANCE_US
    last_msn = playlist.last_position[0]
    is_dead_audio = track[0] == "a" and (
        last_msn in script.list_dead_numbers(track) or last_msn < script.FIRST_MSNS[track]
    )
    expects_part = not is_dead_audio and not has_reached_end
    verdict.require_equal(Check.HLS_SYNTAX, find_syntax_errors(playlist, expects_part), [], exchange)


def check_entry(verdict: Verdict, exchange: Exchange, track: str, segment: Segment) -> None:
    history, msn = verdict.history, segment.msn
    source = get_track_name(segment.path) if segment.path else track
    actual = (msn, round((segment.date or 0) * 1e6), segment.discontinuity_count)
    # A delta has no tag for a discontinuity that it skips.
    is_delta = "#EXT-X-SKIP" in exchange.text
    expected = (msn, history.get_date_us(msn), actual[2] if is_delta else script.get_run_index(msn))
    verdict.require_equal(Check.HLS_ENTRY, actual, expected, exchange)
    if segment.path:
        part_count = script.get_part_count(source, msn) or script.PARTS_PER_SEGMENT
        is_right = re.search(rf"[/-]s{msn}\.\w+$", segment.path) and (
            round(segment.duration_s * 1e6) == part_count * script.PART_DURATION_US
        )
        verdict.require(
            Check.HLS_ENTRY, is_right, exchange, f"{segment.path} of {segment.duration_s} s is number {msn}"
        )
        verdict.require_constant(Check.HLS_CONSTANT_ENTRY, (exchange.path, msn), (segment.path, segment.gap), exchange)
    if track == script.TEXT_TRACK:
        verdict.require(Check.HLS_GAP, not segment.gap, exchange, f"text segment {msn} is a gap")
        return
    if script.get_part_count(track, msn):
        is_own = source == track and not segment.gap
        verdict.require(Check.HLS_GAP, is_own, exchange, f"segment {msn} hides acknowledged media")
        check_parts(verdict, exchange, track, segment)
    else:
        check_gap(verdict, exchange, track, source, segment)
    if not segment.gap and segment.init_path in verdict.inits:
        verdict.require_equal(
            Check.HLS_INIT, verdict.inits[segment.init_path], script.build_init(source, msn), exchange
        )


def check_parts(verdict: Verdict, exchange: Exchange, track: str, segment: Segment) -> None:
    uploads = verdict.history.parts[track, segment.msn]
    if segment.path:
        is_sent = verdict.history.get_closure(track, segment.msn).sent < exchange.received
        verdict.require(Check.HLS_PARTS, is_sent, exchange, f"segment {segment.msn} is listed before its completion")
    if segment.parts:
        actual = [(part.path, round(part.duration_s * 1e6), part.independent) for part in segment.parts]
        expected = [
            (upload.location, script.PART_DURATION_US, index == 0)
            for index, upload in enumerate(uploads if segment.path else uploads[: len(actual)])
            if upload.write.sent < exchange.received
        ]
        verdict.require_equal(Check.HLS_PARTS, actual, expected, exchange)


def check_gap(verdict: Verdict, exchange: Exchange, track: str, source: str, segment: Segment) -> None:
    """Checks the entry of a segment without media, which names `source` if it is a substitute."""
    history, msn = verdict.history, segment.msn
    is_declared = history.get_closure(track, msn).sent < exchange.received
    verdict.require(Check.HLS_GAP, is_declared and segment.gap == (source == track), exchange, f"gap {msn} is wrong")
    is_leading = msn < script.FIRST_MSNS[track]
    is_dead_audio = track[0] == "a" and msn in script.list_dead_numbers(track)
    if source != track or is_dead_audio or (is_leading and "/clip-" in exchange.path):
        is_right = (
            (is_leading or is_dead_audio)
            and source[0] == track[0]
            and script.get_part_count(source, msn)
            and history.get_closure(source, msn).sent < exchange.received
        )
        check = Check.HLS_LEADING_SUBSTITUTE if is_leading else Check.HLS_SUBSTITUTE
        verdict.require(check, is_right, exchange, f"{segment.path} is no complete substitute for gap {msn}")


def check_reports(verdict: Verdict, exchange: Exchange, playlist: MediaPlaylist) -> None:
    for path, (msn, part) in playlist.reports.items():
        if (track := get_track_name(path)) != script.TEXT_TRACK:
            uploads = verdict.history.parts.get((track, msn), [])
            writes = [upload.write for upload in uploads] or [verdict.history.get_closure(track, msn)]
            is_sent = part < len(writes) and writes[part].sent < exchange.received
            verdict.require(Check.HLS_REPORT, is_sent, exchange, f"{track} {msn}/{part} is reported before its upload")


def check_newest_position(verdict: Verdict, exchange: Exchange, track: str, playlist: MediaPlaylist) -> None:
    history, query = verdict.history, exchange.query
    if playlist.ended:
        return
    if "_HLS_msn" in query:
        awaited = (int(query["_HLS_msn"]), int(query["_HLS_part"]))
        is_answered = playlist.next_position > awaited and playlist.segments[0].msn <= awaited[0]
        verdict.require(Check.HLS_BLOCKING_RELOAD, is_answered, exchange, f"it ends before {playlist.next_position}")
        return
    if track == script.TEXT_TRACK:
        # Text trails the video by one part.
        positions = [(history.count_complete_segments(exchange.sent) - 1, script.PARTS_PER_SEGMENT - 2)]
    else:
        positions = [
            (msn, index)
            for msn in range(script.SEGMENT_COUNT)
            for index, upload in enumerate(history.parts.get((track, msn), []))
            if upload.write.acknowledged < exchange.sent
        ]
        positions.append((history.count_complete_segments(exchange.sent) - 1, script.PARTS_PER_SEGMENT - 1))
    is_current = playlist.next_position > max(positions)
    verdict.require(Check.HLS_READ_BARRIER, is_current, exchange, f"it lacks the acknowledged part {max(positions)}")


def check_span(verdict: Verdict, exchange: Exchange, playlist: MediaPlaylist) -> None:
    """Checks the first and the last segment of a playlist that was requested without `start`."""
    end = verdict.history.end
    # An ended stream with an added track links the playlists of a clip.
    if exchange.path.endswith("dvr.m3u8") or "/clip-" in exchange.path:
        verdict.require_equal(Check.HLS_WINDOW, playlist.tags["MEDIA-SEQUENCE"], "0", exchange)
    if playlist.ended:
        is_right = end.sent < exchange.received and playlist.next_position == (script.SEGMENT_COUNT, 0)
        verdict.require(Check.HLS_END, is_right, exchange, f"EXT-X-ENDLIST precedes {playlist.next_position}")
    elif "_HLS_msn" not in exchange.query:
        verdict.require(Check.HLS_END, exchange.sent < end.acknowledged, exchange, "EXT-X-ENDLIST is missing")


def check_clip(verdict: Verdict, exchange: Exchange, track: str, playlist: MediaPlaylist, clip: Clip) -> None:
    history = verdict.history
    numbers = history.get_clip_numbers(clip)
    if "SKIP" not in playlist.tags:
        offset_s = float(parse_attributes(playlist.tags.get("START", "")).get("TIME-OFFSET", 0))
        first_msn = int(playlist.tags["MEDIA-SEQUENCE"])
        for segment in playlist.segments:
            offset_s -= segment.duration_s
            first_msn += bool(segment.path) and offset_s >= 0
        verdict.require_equal(Check.HLS_CLIP_START, first_msn, numbers[0], exchange)
    if playlist.ended:
        is_right = playlist.next_position == (numbers.stop, 0)
    else:
        is_reached = "_HLS_msn" not in exchange.query and history.count_complete_segments(exchange.sent) > numbers.stop
        is_right = playlist.next_position <= (numbers.stop, 0) and not is_reached
    detail = f"{track} of {numbers} ends before {playlist.next_position}, with ended={playlist.ended}"
    verdict.require(Check.HLS_CLIP_END, is_right, exchange, detail)


def check_events(verdict: Verdict, exchange: Exchange, track: str, playlist: MediaPlaylist) -> None:
    """A playlist has each event that overlaps it or lies ahead, from the track's first part after the event's commit."""
    history = verdict.history
    ranges = map(parse_attributes, re.findall(r"^#EXT-X-DATERANGE:(.*)", playlist.text, re.MULTILINE))
    listed = {
        entry["ID"]: (round(datetime.fromisoformat(entry["START-DATE"]).timestamp() * 1e6), float(entry["DURATION"]))
        for entry in ranges
    }
    start_us = history.get_date_us(int(playlist.tags["MEDIA-SEQUENCE"]))
    end_us = history.get_date_us(history.get_clip_numbers(exchange.clip).stop) if exchange.clip else math.inf
    newest = history.get_first_write(track, playlist.last_position[0])
    is_leading = playlist.last_position[0] < script.FIRST_MSNS[track]
    expected = {
        name: (event.date_us, event.duration_s)
        for name, event in history.events.items()
        if (name in listed and event.write.sent < exchange.received)
        or (
            not is_leading
            and event.write.acknowledged < newest.sent
            and start_us < event.date_us + event.duration_s * 1_000_000
            and event.date_us < end_us
        )
    }
    verdict.require_equal(Check.HLS_EVENTS, listed, expected, exchange)
