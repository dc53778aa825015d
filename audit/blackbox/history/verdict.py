"""The kinds of checks, and the results of one history."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, auto

from .record import Exchange, History


class Check(Enum):
    STATUS = auto()
    GAP_STATUS = auto()
    MEDIA_BYTES = auto()
    RANGE = auto()
    HTTP10 = auto()
    CONSTANT_BODY = auto()
    HLS_CUES = auto()
    DASH_CUES = auto()
    HLS_SYNTAX = auto()
    HLS_ENTRY = auto()
    HLS_CONSTANT_ENTRY = auto()
    HLS_PARTS = auto()
    HLS_INIT = auto()
    HLS_GAP = auto()
    HLS_SUBSTITUTE = auto()
    HLS_LEADING_SUBSTITUTE = auto()
    HLS_REPORT = auto()
    HLS_WINDOW = auto()
    HLS_READ_BARRIER = auto()
    HLS_BLOCKING_RELOAD = auto()
    HLS_END = auto()
    HLS_EVENTS = auto()
    HLS_CLIP_START = auto()
    HLS_CLIP_END = auto()
    TRACK_LIST = auto()
    DEAD_TRACK = auto()
    CLIP_TRACK_LIST = auto()
    DASH_SEGMENT = auto()
    DASH_INIT = auto()
    DASH_TIME = auto()
    DASH_READ_BARRIER = auto()
    DASH_DEAD_TRACK = auto()
    DASH_END = auto()
    DASH_EVENTS = auto()
    DASH_CLIP = auto()
    GATEWAY_PLAYLIST = auto()
    GATEWAY_SAMPLES = auto()


@dataclass
class Verdict:
    """`inits` has the initialization sections that viewers loaded, by path."""

    history: History
    inits: dict[str, bytes]
    counts: Counter[Check] = field(default_factory=Counter)
    violations: list[tuple[Check, str]] = field(default_factory=list)
    _first_values: dict[object, object] = field(default_factory=dict)

    def require(self, check: Check, condition: object, exchange: Exchange, detail: object) -> None:
        self.counts[check] += 1
        if not condition:
            self.violations.append((check, f"{detail}: {exchange}"))

    def require_equal(self, check: Check, actual: object, expected: object, exchange: Exchange) -> None:
        is_equal = actual == expected
        self.require(check, is_equal, exchange, "" if is_equal else f"expected {expected!s:.300}, got {actual!s:.300}")

    def require_constant(self, check: Check, key: object, value: object, exchange: Exchange) -> None:
        self.require_equal(check, value, self._first_values.setdefault(key, value), exchange)
