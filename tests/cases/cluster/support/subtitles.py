"""Builds WebVTT files and IMSC documents, and reads back a published text track."""

import re

from .boxes import build_box, build_track_init
from .gateway import GatewayCluster
from .published import fetch_track_file, list_track_names
from .scripted_encoder import TIMESCALE

IMSC_INIT = build_track_init(
    b"subt", build_box(b"stpp", bytes(6), b"\0\1", b"http://www.w3.org/ns/ttml\0\0\0"), TIMESCALE
)


def format_time(time_s: float) -> str:
    time_ms = round(time_s * 1000)
    return f"{time_ms // 3_600_000:02}:{time_ms // 60_000 % 60:02}:{time_ms // 1000 % 60:02}.{time_ms % 1000:03}"


def parse_time(text: str) -> float:
    hours, minutes, seconds = text.split(":")
    return round(int(hours) * 3600 + int(minutes) * 60 + float(seconds), 3)


def build_webvtt(cues) -> bytes:
    """`cues` yields (start_s, end_s, text)."""
    blocks = [f"\n{format_time(start_s)} --> {format_time(end_s)}\n{text}\n" for start_s, end_s, text in cues]
    return ("WEBVTT\n" + "".join(blocks)).encode()


def build_imsc_document(start_s: float, end_s: float, text: str) -> bytes:
    return (
        '<?xml version="1.0" encoding="UTF-8"?><tt xmlns="http://www.w3.org/ns/ttml" '
        'xmlns:tts="http://www.w3.org/ns/ttml#styling" xml:lang="en"><head><styling></styling></head>'
        f'<body><div><p begin="{format_time(start_s)}" end="{format_time(end_s)}">{text}</p></div></body></tt>'
    ).encode()


async def read_text_segments(cluster: GatewayCluster, track: str, stream="final") -> list[bytes]:
    """Returns the complete segments of the track's rewind playlist. The list is empty if the track does not exist."""
    if track not in await list_track_names(cluster, stream):
        return []
    playlist = (await fetch_track_file(cluster, track, "dvr.m3u8", stream)).decode()
    names = re.findall(r"^[^#\n].*$", playlist, re.MULTILINE)
    return [await fetch_track_file(cluster, track, name, stream) for name in names]


async def read_cues(cluster: GatewayCluster, track: str, stream="final") -> list[tuple[float, float, str]]:
    """Returns the distinct WebVTT cues of the track as (start_s, end_s, text)."""
    pattern = re.compile(r"^(\S+) --> (\S+).*\n((?:.+\n)+)", re.MULTILINE)
    cues = [
        (parse_time(start), parse_time(end), text.rstrip("\n"))
        for body in await read_text_segments(cluster, track, stream)
        for start, end, text in pattern.findall(body.decode())
    ]
    return list(dict.fromkeys(cues))


async def read_cue_texts(cluster: GatewayCluster, track="english") -> list[str]:
    return list(dict.fromkeys(text for _, _, text in await read_cues(cluster, track)))
