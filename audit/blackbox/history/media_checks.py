"""Compares the replies for parts, segments and subtitles with the uploads."""

from ..subtitles import parse_cmaf_cues, parse_webvtt_cues
from . import script
from .record import Exchange, History, UploadedPart
from .verdict import Check, Verdict


def check_media(verdict: Verdict, exchange: Exchange, track: str, kind: str, number: str) -> None:
    """`kind` is the first letter of the file's name, and `number` its rest."""
    if not exchange.status:
        return
    if exchange.succeeded and not exchange.byte_range:
        verdict.require_constant(Check.CONSTANT_BODY, exchange.path, exchange.body, exchange)
    if kind == "i" or track == script.TEXT_TRACK:
        is_past_end = kind == "p" and int(number) >= script.SEGMENT_COUNT * script.PARTS_PER_SEGMENT
        verdict.require_equal(Check.STATUS, exchange.status, 404 if is_past_end else 200, exchange)
        if kind != "i" and exchange.succeeded:
            check_cues(verdict, exchange, kind, int(number))
    elif parts := find_parts(verdict.history, exchange.path, track, kind, int(number)):
        check_bytes(verdict, exchange, parts)
    else:
        verdict.require_equal(Check.GAP_STATUS, exchange.status, 404, exchange)


def find_parts(history: History, path: str, track: str, kind: str, number: int) -> list[UploadedPart]:
    if kind == "s":
        return history.parts.get((track, number), [])
    return [part for parts in history.parts.values() for part in parts if part.location == path]


def check_bytes(verdict: Verdict, exchange: Exchange, parts: list[UploadedPart]) -> None:
    content = b"".join(part.body for part in parts)
    first, _, last = exchange.byte_range.removeprefix("bytes=").partition("-")
    offset = int(first) if first else max(len(content) - int(last), 0) if last else 0
    expected = content[offset : int(last) + 1 if first and last else None]
    expected_status = 416 if not expected else 206 if exchange.byte_range else 200
    verdict.require_equal(Check.STATUS, exchange.status, expected_status, exchange)
    if exchange.status not in (200, 206):
        return
    is_right = exchange.body == expected if exchange.complete else expected.startswith(exchange.body)
    check = Check.RANGE if exchange.byte_range else Check.MEDIA_BYTES
    verdict.require(check, is_right, exchange, f"{len(exchange.body)} bytes differ from the {len(expected)} uploaded")
    if exchange.byte_range:
        stated = exchange.headers.get("content-range")
        selection = f"bytes {offset}-{offset + len(expected) - 1}"
        is_right = stated in (f"{selection}/{len(content)}", f"{selection}/*")
        verdict.require(Check.RANGE, is_right, exchange, f"Content-Range is {stated}, but the body has {selection}")
    if exchange.protocol == "http/1.0":
        # Without a length, an HTTP/1.0 client takes a cut response for a complete one.
        framing = exchange.headers.get("content-length"), exchange.headers.get("transfer-encoding")
        verdict.require_equal(Check.HTTP10, framing, (str(len(expected)), None), exchange)


def check_cues(verdict: Verdict, exchange: Exchange, kind: str, number: int) -> None:
    """Every cue was acknowledged before its video, so a file has exactly those that overlap it, at their own times."""
    msn, part = divmod(number, script.PARTS_PER_SEGMENT) if kind == "p" else (number, 0)
    start_us = script.get_decode_time_us(msn) + part * script.PART_DURATION_US
    end_us = start_us + (script.PART_DURATION_US if kind == "p" else script.SEGMENT_DURATION_US)
    expected = [
        (text, cue.start_us, cue.end_us)
        for text, cue in verdict.history.cues.items()
        if cue.run_index == script.get_run_index(msn) and cue.start_us < end_us and start_us < cue.end_us
    ]
    if exchange.path.endswith(".vtt"):
        verdict.require_equal(Check.HLS_CUES, parse_webvtt_cues(exchange.text), expected, exchange)
    else:
        clipped = [(text, max(start, start_us), min(end, end_us)) for text, start, end in expected]
        verdict.require_equal(Check.DASH_CUES, parse_cmaf_cues(exchange.body), clipped, exchange)
