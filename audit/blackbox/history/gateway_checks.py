"""Compares the ended stream of the gateway with the segments that it confirmed."""

from ..boxes import find_boxes
from ..playlist import parse_media_playlist
from .record import Exchange
from .verdict import Check, Verdict


def check_encoded_playlist(verdict: Verdict, exchange: Exchange) -> None:
    playlist = parse_media_playlist(exchange.path, exchange.text)
    actual = [(segment.msn, segment.duration_s, segment.gap) for segment in playlist.segments]
    expected = [(msn, 2.0, False) for msn in range(len(verdict.history.encoded_segments))]
    verdict.require_equal(Check.GATEWAY_PLAYLIST, actual, expected, exchange)


def check_encoded_segment(verdict: Verdict, exchange: Exchange, msn: int) -> None:
    """The gateway may rewrite the boxes around the samples."""
    uploaded = b"".join(verdict.history.encoded_segments[msn : msn + 1])
    actual, expected = (b"".join(find_boxes(data, b"mdat")) for data in (exchange.body, uploaded))
    verdict.require(Check.GATEWAY_SAMPLES, actual == expected, exchange, f"not the samples of upload {msn}")
