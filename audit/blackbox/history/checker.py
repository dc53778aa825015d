"""Judges a history. A 503 or a transport error is never a violation, because a busy machine can cause either."""

import re
from collections.abc import Iterable

from . import script
from .gateway_checks import check_encoded_playlist, check_encoded_segment
from .manifest_checks import check_manifest
from .media_checks import check_media
from .multivariant_checks import check_multivariant
from .playlist_checks import check_playlist
from .record import Exchange, History
from .verdict import Check, Verdict

MEDIA_PATH = re.compile(r"/(?P<track>\w+)/(?:\w+-)?(?P<kind>[psi])(?P<number>\w+)\.(?:m4s|mp4|vtt)$")
MULTIVARIANT_PATH = re.compile(r"/live/[^/]+/\w+\.m3u8")
# The requests that each step and the final replay wait for give at least these counts, however slow the machine is.
MINIMUM_COUNTS = {
    Check.STATUS: 1000,
    Check.GAP_STATUS: 14,
    Check.MEDIA_BYTES: 500,
    Check.RANGE: 600,
    Check.HTTP10: 200,
    Check.CONSTANT_BODY: 1000,
    Check.HLS_CUES: 60,
    Check.DASH_CUES: 60,
    Check.HLS_SYNTAX: 500,
    Check.HLS_ENTRY: 10_000,
    Check.HLS_CONSTANT_ENTRY: 5000,
    Check.HLS_PARTS: 4000,
    Check.HLS_INIT: 4000,
    Check.HLS_GAP: 5000,
    Check.HLS_SUBSTITUTE: 200,
    Check.HLS_LEADING_SUBSTITUTE: 50,
    Check.HLS_REPORT: 1000,
    Check.HLS_WINDOW: 300,
    Check.HLS_READ_BARRIER: 400,
    Check.HLS_BLOCKING_RELOAD: 27,
    Check.HLS_END: 300,
    Check.HLS_EVENTS: 400,
    Check.HLS_CLIP_START: 200,
    Check.HLS_CLIP_END: 200,
    Check.TRACK_LIST: 800,
    Check.DEAD_TRACK: 35,
    Check.CLIP_TRACK_LIST: 250,
    Check.DASH_SEGMENT: 4000,
    Check.DASH_INIT: 3000,
    Check.DASH_TIME: 4000,
    Check.DASH_READ_BARRIER: 54,
    Check.DASH_DEAD_TRACK: 14,
    Check.DASH_END: 108,
    Check.DASH_EVENTS: 200,
    Check.DASH_CLIP: 54,
    Check.GATEWAY_PLAYLIST: 1,
    Check.GATEWAY_SAMPLES: 30,
}


def judge_exchanges(history: History, exchanges: Iterable[Exchange]) -> Verdict:
    inits = {entry.path: entry.body for entry in history.exchanges if entry.succeeded and ".mp4" in entry.target}
    verdict = Verdict(history, inits)
    for exchange in exchanges:
        check_exchange(verdict, exchange)
    return verdict


def check_exchange(verdict: Verdict, exchange: Exchange) -> None:
    media = MEDIA_PATH.search(exchange.path)
    is_encoded = exchange.path.startswith(f"/live/{script.ENCODED_STREAM}/")
    if exchange.status == 503:
        verdict.require_equal(Check.STATUS, exchange.headers.get("retry-after"), "1", exchange)
    elif media and not is_encoded:
        check_media(verdict, exchange, media["track"], media["kind"], media["number"])
    elif not exchange.succeeded:
        verdict.require(Check.STATUS, exchange.status in (0, 200), exchange, exchange.body[:200])
    elif is_encoded:
        if media and media["kind"] == "s":
            check_encoded_segment(verdict, exchange, int(media["number"]))
        elif exchange.path.endswith(f"/{script.ENCODED_TRACK}/dvr.m3u8"):
            check_encoded_playlist(verdict, exchange)
    elif exchange.path.endswith(".mpd"):
        check_manifest(verdict, exchange)
    elif MULTIVARIANT_PATH.fullmatch(exchange.path):
        check_multivariant(verdict, exchange)
    else:
        check_playlist(verdict, exchange)
