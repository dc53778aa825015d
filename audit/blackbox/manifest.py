"""A parser of DASH manifests."""

import json
from dataclasses import dataclass
from xml.etree import ElementTree

from .playlist import resolve_uri

NAMESPACES = {"": "urn:mpeg:dash:schema:mpd:2011"}


@dataclass
class TimelineSegment:
    track: str
    number: int
    path: str
    init_path: str
    decode_time_us: int
    duration_us: int
    presentation_time_us: int


@dataclass
class Period:
    """`event_times_us` has the presentation time of each event of `urn:livetier:event`, by its identifier."""

    start_us: int
    segments: list[TimelineSegment]
    event_times_us: dict[str, int]


@dataclass
class Manifest:
    is_static: bool
    reload_target: str
    periods: list[Period]

    @property
    def segments(self) -> list[TimelineSegment]:
        return [segment for period in self.periods for segment in period.segments]


def parse_manifest(path: str, text: str) -> Manifest:
    root = ElementTree.fromstring(text)
    location = root.findtext("Location", namespaces=NAMESPACES)
    periods = [_parse_period(path, period) for period in root.iterfind("Period", NAMESPACES)]
    return Manifest(root.get("type") == "static", resolve_uri(path, location) if location else "", periods)


def _parse_period(path: str, element: ElementTree.Element) -> Period:
    start_us = round(float(element.attrib["start"].removeprefix("PT").removesuffix("S")) * 1e6)
    period = Period(start_us, [], {})
    for representation in element.iterfind("AdaptationSet/Representation", NAMESPACES):
        for template in representation.iterfind("SegmentTemplate", NAMESPACES):
            period.segments += _parse_template(path, representation.attrib["id"], start_us, template)
    for stream in element.iterfind("EventStream[@schemeIdUri='urn:livetier:event']", NAMESPACES):
        for event in stream:
            time = int(event.get("presentationTime", 0)) - int(stream.get("presentationTimeOffset", 0))
            period.event_times_us[json.loads(event.text or "")["id"]] = start_us + _convert_to_us(time, stream)
    return period


def _parse_template(path: str, track: str, start_us: int, template: ElementTree.Element) -> list[TimelineSegment]:
    segments = []
    number, time = int(template.attrib["startNumber"]), 0
    shift_us = start_us - _convert_to_us(int(template.get("presentationTimeOffset", 0)), template)
    init_path = resolve_uri(path, template.attrib["initialization"])
    for entry in template.iterfind("SegmentTimeline/S", NAMESPACES):
        time, duration = int(entry.get("t", time)), int(entry.attrib["d"])
        for _ in range(int(entry.get("r", 0)) + 1):
            media_path = resolve_uri(path, template.attrib["media"].replace("$Number$", str(number)))
            time_us, duration_us = _convert_to_us(time, template), _convert_to_us(duration, template)
            segments.append(
                TimelineSegment(track, number, media_path, init_path, time_us, duration_us, time_us + shift_us)
            )
            number, time = number + 1, time + duration
    return segments


def _convert_to_us(time: int, element: ElementTree.Element) -> int:
    return time * 1_000_000 // int(element.get("timescale", 1))
