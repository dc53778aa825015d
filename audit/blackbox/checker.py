"""Checks a record against the predicates of docs/promises.md."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, replace

from .playlist import MediaPlaylist, find_syntax_errors, parse_media_playlist
from .record import PARTS_PER_SEGMENT, MediaRequest, Outcome, PlaylistRequest, Record, Topology, Upload, compute_digest

RECOVERY_S = 1.0
HOLD_LIMIT_S = 6.5
MAX_LAG_PARTS = 3
SAMPLE_INTERVAL_S = 0.01


@dataclass
class Violation:
    predicate: str
    time: float
    description: str


class Checker:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.violations: list[Violation] = []
        self.check_counts: Counter[str] = Counter()
        self.void_count = 0
        self.excused_count = 0
        self._delay_s = record.one_way_delay_s + 0.05
        self._values: dict[object, object] = {}
        self._attempts: defaultdict[tuple[str, int], list[Upload]] = defaultdict(list)
        self._acknowledged: dict[tuple[str, int], Upload] = {}
        for upload in record.uploads:
            self._attempts[upload.track, upload.index].append(upload)
        for upload in sorted(record.uploads, key=lambda upload: upload.outcome.ended):
            if upload.outcome.succeeded:
                self._acknowledged.setdefault((upload.track, upload.index), upload)
        self._tracks = {request.path: request.track for request in record.playlists}
        self._catch_up_times = {track: self._list_catch_up_times(track) for track in set(self._tracks.values())}

    def check_record(self) -> list[Violation]:
        for upload in self.record.uploads:
            self._check_upload(upload)
        for request in self.record.media:
            self._check_bytes(request)
            self._check_availability(request)
        for viewer in {request.viewer for request in self.record.playlists}:
            self._check_viewer([request for request in self.record.playlists if request.viewer == viewer])
        return sorted(self.violations, key=lambda violation: violation.time)

    def select_topologies(self, start: float, end: float) -> list[Topology]:
        first, last = (
            bisect.bisect(self.record.topologies, time, key=lambda entry: entry.start) for time in (start, end)
        )
        return self.record.topologies[max(first - 1, 0) : last]

    def _require(self, predicate: str, condition: object, outcome: Outcome, description: str) -> None:
        self.check_counts[predicate] += 1
        if not condition:
            self.violations.append(Violation(predicate, outcome.sent, f"{description}: {outcome.summary}"))

    def _require_timely(self, predicate: str, condition: object, outcome: Outcome, description: str) -> None:
        """Like `_require`, but a miss during a stall of the host proves nothing."""
        if not condition and any(
            start < outcome.ended and outcome.sent - RECOVERY_S < end for start, end in self.record.host_stalls
        ):
            self.void_count += 1
        else:
            self._require(predicate, condition, outcome, description)

    def _require_constant(self, predicate: str, key: object, value: object, outcome: Outcome) -> None:
        first = self._values.setdefault(key, value)
        self._require(predicate, first == value, outcome, f"{key} changed from {first} to {value}")

    def _list_quorum(self, topology: Topology) -> set[str]:
        return {
            first
            for first, second in itertools.permutations(self.record.origins, 2)
            if topology.is_connected(first, second)
        }

    def _has_path(self, edge: str, start: float, end: float) -> bool:
        """Whether `edge` could reach a quorum from RECOVERY_S before `start` until `end`."""
        return all(
            any(
                all(itertools.starmap(topology.is_connected, itertools.pairwise(route)))
                for route in itertools.product(
                    [edge], self.record.shields, self.record.shields, self._list_quorum(topology)
                )
            )
            for topology in self.select_topologies(start - RECOVERY_S - self._delay_s, end)
        )

    def _get_acknowledgement_time(self, track: str, index: int) -> float:
        upload = self._acknowledged.get((track, index))
        return upload.outcome.ended if upload else float("inf")

    def _list_catch_up_times(self, track: str) -> list[float]:
        """Returns the times at which an overdue part of `track` was acknowledged faster than real time."""
        duration_s, times = self.record.part_duration_s, []
        start = min((upload.outcome.sent for upload in self._attempts[track, 0]), default=math.inf)
        for index in sorted(index for name, index in self._acknowledged if name == track and index):
            previous, current = (self._get_acknowledgement_time(track, entry) for entry in (index - 1, index))
            if previous > start + index * duration_s and current - previous < duration_s:
                times.append(current)
        return times

    def _is_after_catch_up(self, track: str, time: float) -> bool:
        return any(0 <= time - start <= RECOVERY_S for start in self._catch_up_times[track])

    def _check_upload(self, upload: Upload) -> None:
        outcome, key = upload.outcome, (upload.track, upload.index)
        winner = self._acknowledged.get(key)
        if outcome.succeeded:
            self._require_constant("P1c", key, (compute_digest(upload.body), upload.location), outcome)
            self._require_constant("P1c", upload.location, key, outcome)
            topologies = [
                replace(topology, failed_nodes=topology.failed_nodes - topology.starting_nodes)
                for topology in self.select_topologies(outcome.sent - 0.1, outcome.ended)
            ]
            self._require("P4b", any(map(self._list_quorum, topologies)), outcome, "acknowledged without a quorum")
        elif outcome.status == 409:
            self._require("P1c", not winner or winner.body != upload.body, outcome, "the committed value was refused")
        else:
            self._check_refusal(outcome)
        if winner and upload is self._attempts[key][0]:
            start = outcome.sent
            for topology, following in itertools.pairwise(self.select_topologies(start, winner.outcome.ended)):
                start = start if self._list_quorum(topology) else following.start
            delay_s = winner.outcome.ended - start
            self._require_timely("P4a", delay_s < 3, winner.outcome, f"ingest waited {delay_s:.2f} s with a quorum")

    def _check_refusal(self, outcome: Outcome) -> None:
        refused = outcome.status == 503 and outcome.retry_after.isdigit()
        self._require(
            "P2d", refused or outcome.status in (0, 200, 206), outcome, "expected success, or 503 with Retry-After"
        )

    def _check_reply(self, edge: str, outcome: Outcome) -> None:
        self._check_refusal(outcome)
        if not any(edge in topology.failed_nodes for topology in self.select_topologies(outcome.sent, outcome.ended)):
            self._require_timely("P3b", outcome.ended - outcome.sent < HOLD_LIMIT_S, outcome, "held too long")

    def _check_bytes(self, request: MediaRequest) -> None:
        if request.outcome.status not in (200, 206):
            return
        keys = [(request.track, index) for index in request.indexes]
        candidates = itertools.product(
            *([self._acknowledged[key]] if key in self._acknowledged else self._attempts[key] for key in keys)
        )
        bodies = [b"".join(upload.body for upload in uploads)[request.offset :] for uploads in candidates]
        matches = [body for body in bodies if compute_digest(body[: request.length]) == request.digest]
        self._require(
            "P1a", matches or not request.length, request.outcome, f"not the bytes of parts {request.indexes}"
        )
        if request.outcome.complete:
            self._require(
                "P1b",
                request.length and all(len(body) == request.length for body in matches),
                request.outcome,
                "a short body is complete",
            )

    def _check_availability(self, request: MediaRequest) -> None:
        outcome = request.outcome
        self._check_reply(request.edge, outcome)
        acknowledged = self._get_acknowledgement_time(request.track, request.indexes[-1])
        if not self._has_path(request.edge, outcome.sent, outcome.ended):
            return
        start = max(outcome.sent, acknowledged) if request.source == "hint" else outcome.sent
        predicate, limit_s = {"hint": ("D3", 1), "listing": ("P3a", 1), "rewind": ("P4a", 3)}[request.source]
        if (
            request.source != "rewind"
            or outcome.status != 503
            or len(self.select_topologies(outcome.sent - 3, outcome.ended)) == 1
        ):
            delay_s = (outcome.ended if request.source == "hint" else outcome.started) - start
            self._require_timely(
                predicate,
                outcome.succeeded and delay_s <= limit_s,
                outcome,
                f"{request.edge}: {request.source} failed or late ({delay_s:.2f} s)",
            )

    def _check_viewer(self, requests: list[PlaylistRequest]) -> None:
        newest_index = -1
        for request in requests:
            outcome = request.outcome
            self._check_reply(request.edge, outcome)
            if request.continuous and newest_index >= 0:
                self._check_freshness(request, newest_index, outcome.ended)
            if not outcome.succeeded:
                continue
            playlist = parse_media_playlist(request.path, request.text)
            last_index = self.record.to_index(playlist.last_position)
            minimum_index = max(newest_index, request.awaited_index or 0)
            self._require(
                "P2c", last_index >= minimum_index, outcome, f"ends at part {last_index}, before {minimum_index}"
            )
            self._check_timeline(request, playlist)
            self._check_freshness(request, last_index, outcome.sent)
            newest_index = last_index

    def _check_freshness(self, request: PlaylistRequest, known_index: int, time: float) -> None:
        """From the start of `request` until `time`, the viewer had been told of `known_index` at most."""
        outcome = request.outcome
        overdue = self._get_acknowledgement_time(request.track, known_index + MAX_LAG_PARTS + 1) + self._delay_s
        start = max(overdue, outcome.sent)
        sample_count = math.ceil((time - start) / SAMPLE_INTERVAL_S) if time > start else 0
        samples = [time, *(start + index * SAMPLE_INTERVAL_S for index in range(sample_count))]
        is_reply_stale = time == outcome.sent
        samples = [sample for sample in samples if is_reply_stale or self._has_path(request.edge, sample, sample)]
        if time > overdue and samples and all(self._is_after_catch_up(request.track, sample) for sample in samples):
            self.excused_count += 1
        elif samples:
            self._require_timely(
                "P3b",
                time <= overdue,
                outcome,
                f"{request.edge} was over 3 parts behind for {time - overdue:.2f} s, until {time - outcome.sent:.2f} s after the request",
            )

    def _check_timeline(self, request: PlaylistRequest, playlist: MediaPlaylist) -> None:
        outcome, track = request.outcome, request.track
        errors = find_syntax_errors(playlist)
        self._require("P2b", not errors, outcome, f"invalid playlist: {errors}")
        for segment in playlist.segments:
            self._require_constant("P2b", ("date", segment.msn), (segment.date, segment.discontinuity_count), outcome)
            if segment.path:
                self._require_constant(
                    "P2b", ("segment", track, segment.msn), (segment.path, segment.duration_s), outcome
                )
                self._require(
                    "P2a",
                    len(segment.parts) in (0, PARTS_PER_SEGMENT) and not segment.gap,
                    outcome,
                    f"segment {segment.msn} lacks parts",
                )
        for part in playlist.parts:
            if upload := self._acknowledged.get((track, self.record.to_index(part.position))):
                self._require(
                    "P2a",
                    part.path == upload.location and not part.gap,
                    outcome,
                    f"{part.position} is listed as {part.path}",
                )
        named = {self._tracks[path]: position for path, position in playlist.reports.items() if path in self._tracks}
        for named_track, position in (named | {track: playlist.last_position}).items():
            attempts = self._attempts[named_track, self.record.to_index(position)]
            self._require(
                "P3a",
                attempts and attempts[0].outcome.sent <= outcome.ended,
                outcome,
                f"names {named_track} {position} before its upload",
            )
