"""Parsers of WebVTT, as text and in CMAF. A cue is its text, its start and its end, in microseconds."""

import re
import struct

from .boxes import find_boxes

TimedText = tuple[str, int, int]


def parse_webvtt_cues(text: str) -> list[TimedText]:
    cues = re.findall(r"^(\S+) --> (\S+)\n(.*)", text, re.MULTILINE)
    return [(payload, _parse_time_us(start), _parse_time_us(end)) for start, end, payload in cues]


def parse_cmaf_cues(data: bytes) -> list[TimedText]:
    """Joins a cue's consecutive samples. The timescale must be 1,000,000, and each sample needs a duration and a size."""
    cues: list[TimedText] = []
    for fragment, samples in zip(find_boxes(data, b"moof"), find_boxes(data, b"mdat"), strict=True):
        track_fragment = next(find_boxes(fragment, b"traf"))
        (start_us,) = struct.unpack(">4xQ", next(find_boxes(track_fragment, b"tfdt")))
        for duration_us, size in struct.iter_unpack(">II", next(find_boxes(track_fragment, b"trun"))[12:]):
            for cue in find_boxes(samples[:size], b"vttc"):
                text = next(find_boxes(cue, b"payl")).decode()
                is_continuation = cues and (cues[-1][0], cues[-1][2]) == (text, start_us)
                cues.append((text, cues.pop()[1] if is_continuation else start_us, start_us + duration_us))
            samples, start_us = samples[size:], start_us + duration_us
    return cues


def _parse_time_us(text: str) -> int:
    hours, minutes, seconds = text.split(":")
    return round((int(hours) * 3600 + int(minutes) * 60 + float(seconds)) * 1e6)
