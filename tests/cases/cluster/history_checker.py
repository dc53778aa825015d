"""Checks the record that history_load.py wrote against the promises. It reads no node's counters or logs.

Usage: history_checker.py DIRECTORY [EXAMPLE_COUNT]
The uploads and their replies are the reference. Time limits apply only while a route of elements that have been
free of faults for 1 s joins the edge to a quorum, and while no client process was descheduled for over 100 ms.
"""

import bisect
import functools
import itertools
import pickle
import zlib

from history_support import *

INFINITY = float("inf")
GRACE_S = 1.0
STOP_FAULTS = ("kill", "terminate", "provider", "all_shields", "all_origins")
get_body = functools.lru_cache(4096)(create_body)


def read_records(path):
    with open(path, "rb") as file:
        try:
            while True:
                yield pickle.load(file)
        except (EOFError, pickle.UnpicklingError):
            return


def read_directory(directory) -> dict:
    records = collections.defaultdict(list)
    for path in sorted(Path(directory).glob("*.pickle")):
        for kind, fields in read_records(path):
            records[kind].append(fields)
    return records


class Intervals:
    """A union of time intervals."""

    def __init__(self, intervals) -> None:
        self.starts, self.ends = [], []
        for start, end in sorted(intervals):
            if self.ends and start <= self.ends[-1]:
                self.ends[-1] = max(self.ends[-1], end)
            else:
                self.starts.append(start)
                self.ends.append(end)

    def overlaps(self, start, end) -> bool:
        index = bisect.bisect_right(self.starts, end) - 1
        return index >= 0 and self.ends[index] >= start

    def contains(self, start, end) -> bool:
        index = bisect.bisect_right(self.starts, start) - 1
        return index >= 0 and self.ends[index] >= end


class FaultModel:
    """Derives from the faults when each edge had no path, and when the origins had no quorum.

    `strict` is the promises' reading.
    `certain` counts only the faults that surely stop all bytes, without a grace period.
    """

    def __init__(self, run, faults) -> None:
        self.run, self.faults, self.no_path, self.no_quorum, self.no_ingest = run, faults, {}, {}, {}
        for level in ("certain", "strict"):
            outages = self.find_outages(level)
            times = sorted(
                {
                    run["start"],
                    run["end"] + 1000,
                    *(at for intervals in outages.values() for at in intervals.starts + intervals.ends),
                }
            )
            no_path, no_quorum, no_ingest = collections.defaultdict(list), [], []
            for start, end in itertools.pairwise(times):
                broken = {element for element, intervals in outages.items() if intervals.contains(start, end)}
                is_usable = lambda source, target: not broken & {source, target, (source, target)}
                combine = any if level == "certain" else all
                quorum = {
                    first
                    for first, second in itertools.permutations(run["origins"], 2)
                    if combine([is_usable(first, second), is_usable(second, first)])
                }
                direct = {shield for shield in run["shields"] if any(is_usable(shield, origin) for origin in quorum)}
                shields = direct | {
                    shield for shield in run["shields"] if any(is_usable(shield, peer) for peer in direct)
                }
                no_quorum += [(start, end)] * (not quorum)
                no_ingest += [(start, end)] * (not any(is_usable("publisher", origin) for origin in quorum))
                for edge in run["edges"]:
                    no_path[edge] += [(start, end)] * (not any(is_usable(edge, shield) for shield in shields))
            self.no_path[level] = {edge: Intervals(no_path[edge]) for edge in run["edges"]}
            self.no_quorum[level], self.no_ingest[level] = Intervals(no_quorum), Intervals(no_ingest)
            if level == "strict":
                self.outages = collections.defaultdict(lambda: Intervals([]), outages)

    def find_outages(self, level) -> dict:
        outages = collections.defaultdict(list)
        for fault in self.faults:
            kind, start, end = fault["fault"], fault["start"], fault["end"]
            if kind in ("evict", "reset", "drop") or (kind == "delay" and self.run["arguments"]["profile"] == "single"):
                continue
            if level == "certain":
                if kind in ("starve", "delay", "throttle", "terminate", "one_way", "flap", "surge"):
                    continue
                # Bytes that were in flight when the fault was `applied` still arrive.
                start, end = fault.get("applied", start) + 0.15, fault.get("released", end - 0.05)
            else:
                is_origin_restart = kind in STOP_FAULTS and fault["nodes"][0] in self.run["origins"]
                end = GRACE_S + (fault.get("ready", end) if is_origin_restart and fault["disk"] != "own" else end)
                end += 2 * (kind == "throttle")
            for element in fault["nodes"] + fault["links"] if end > start else ():
                outages[element].append((start, end))
        return {element: Intervals(intervals) for element, intervals in outages.items()}

    def describe_faults(self, start, end) -> str:
        return "; ".join(
            f"{fault['fault']}{'/refused' * fault.get('is_refused', 0)}{'/' + fault['disk'] if 'disk' in fault else ''} {','.join(fault['nodes'] + ['>'.join(link) for link in fault['links'][:3]])}"
            f"{'...' * (len(fault['links']) > 3)}{' v=' + str(fault['value']) if fault['fault'] in ('drop', 'delay', 'throttle') else ''}"
            f"{' in=' + str(fault['is_inbound']) + ' ' + fault['node'] if fault['fault'] == 'one_way' else ''}"
            f" {fault['start'] - self.run['start']:.2f}-{fault['end'] - self.run['start']:.2f}"
            for fault in sorted(self.faults, key=lambda fault: fault["start"])
            if fault["start"] <= end and fault["end"] >= start - 3
        )


class TrackHistory:
    """The uploads of one track of one epoch, by part index."""

    def __init__(self, parts: dict) -> None:
        self.parts = [parts[index] for index in itertools.takewhile(parts.__contains__, itertools.count())]
        self.positions = [(part["msn"], part["part"]) for part in self.parts]
        self.ack_times = list(itertools.accumulate((part["ack"] for part in self.parts), max))
        self.segments = collections.defaultdict(list)
        for part in self.parts:
            self.segments[part["msn"]].append(part)
        self.segments = dict(self.segments)

    def count_acknowledged(self, at_time) -> int:
        return bisect.bisect_left(self.ack_times, at_time)

    def count_parts_through(self, position) -> int:
        return bisect.bisect_right(self.positions, position) if position else 0


class Checker:
    def __init__(self, records) -> None:
        self.records, self.run = records, records["run"][0]
        self.model = FaultModel(self.run, records["fault"])
        self.lags = Intervals((lag["start"] - 0.05, lag["end"] + 0.05) for lag in records["lag"])
        self.check_counts, self.violations = collections.Counter(), []
        self.documents = {document["id"]: document["text"] for document in records["document"]}
        self.checked_documents, self.identities, self.init_ids = {}, {}, {}
        self.epochs, self.tracks, self.tap_ratios, self.delivery_times = {}, {}, {}, {}

    def check(self, promise, is_satisfied, record, message) -> bool:
        self.check_counts[promise] += 1
        if not is_satisfied:
            self.violations.append((promise, message, record))
        return is_satisfied

    def has_path(self, edge, start, end) -> bool:
        return not self.model.no_path["strict"][edge].overlaps(start, end) and not self.lags.overlaps(start, end)

    def build_reference(self) -> None:
        attempts = sorted(self.records["ingest"], key=lambda attempt: attempt["sent"])
        self.requests = collections.defaultdict(list)
        for attempt in attempts:
            self.requests[attempt["request_id"]].append(attempt)
        incarnations, parts = {}, collections.defaultdict(dict)
        for group in self.requests.values():
            first, finals = group[0], [attempt for attempt in group if attempt["status"] not in (0, 503, 408, 507)]
            final = min(finals, key=lambda attempt: attempt["end"], default=None)
            state = incarnations.setdefault(
                (first["stream"], first["incarnation"]),
                dict(
                    self.run["streams"][first["stream"]],
                    create=(INFINITY,) * 2,
                    end=(INFINITY,) * 2,
                    delete=(INFINITY,) * 2,
                    discontinuities=[],
                ),
            )
            times = (first["sent"], final["end"] if final else INFINITY)
            if first["operation"] in ("create", "end", "delete"):
                state[first["operation"]] = times
            elif first["operation"] == "discontinuity":
                state["discontinuities"].append(times)
            elif first["operation"] == "state" and final and final["status"] == 200 and "epoch" not in state:
                state["epoch"] = final["reply"]["epoch"]
                self.check(
                    "PB-3",
                    self.epochs.setdefault(state["epoch"], state) is state,
                    final,
                    "a re-created stream has the old epoch",
                )
        self.incarnations = incarnations
        for group in self.requests.values():
            first = group[0]
            for attempt in group:
                if first["operation"] in (
                    "part",
                    "batch",
                    "repeat",
                    "other_value",
                    "position_ahead",
                    "stream_ended",
                ) and attempt["status"] in (200, 201):
                    for upload, location in zip(
                        attempt["uploads"],
                        [attempt["location"]] if attempt["location"] else attempt["reply"]["locations"],
                    ):
                        _, _, _, epoch, track, name = location.split("/")
                        part = parts[epoch, track].setdefault(
                            int(name[1:-4]),
                            dict(upload, sent=first["sent"], ack=attempt["end"], index=int(name[1:-4]), created=0),
                        )
                        part["ack"], part["created"] = (
                            min(part["ack"], attempt["end"]),
                            part["created"] + (attempt["status"] == 201),
                        )
                        self.check(
                            "P1c",
                            part["body_id"] == upload["body_id"],
                            attempt,
                            f"two values were acknowledged at {location}",
                        )
                        self.check("IN-4", part["created"] <= 1, attempt, f"two replies with 201 for {location}")
                        self.check(
                            "P1c",
                            epoch == incarnations[first["stream"], first["incarnation"]].get("epoch"),
                            attempt,
                            "an upload took effect on another epoch",
                        )
            if first["operation"] == "part" and all(attempt["status"] in (0, 503) for attempt in group):
                track_parts = parts[
                    incarnations[first["stream"], first["incarnation"]].get("epoch"), first["uploads"][0]["track"]
                ]
                track_parts[len(track_parts)] = dict(
                    first["uploads"][0], sent=first["sent"], ack=INFINITY, index=len(track_parts)
                )
        self.tracks = collections.defaultdict(
            lambda: TrackHistory({}), {key: TrackHistory(value) for key, value in parts.items()}
        )
        bursts = collections.defaultdict(list)
        for (epoch, _), track in list(self.tracks.items()):
            part_s = self.epochs.get(epoch, {"part_us": 0})["part_us"] / 1e6
            bursts[epoch] += [
                (earlier, later + GRACE_S)
                for earlier, later in zip(track.ack_times, track.ack_times[3:])
                if later - earlier < 2 * part_s
            ]
        self.bursts = collections.defaultdict(
            lambda: Intervals([]), {epoch: Intervals(intervals) for epoch, intervals in bursts.items()}
        )

    def check_ingest(self) -> None:
        model = self.model
        expected_replies = {
            "repeat": ("IN-4", 200, None),
            "other_value": ("IN-5", 409, "other_value"),
            "position_ahead": ("IN-6", 409, "position_ahead"),
            "batch": ("IN-10", 200, None),
            "stream_ended": ("IN-6", 409, "stream_ended"),
            "create_again": ("IN-2", 200, None),
            "create_other": ("IN-2", 409, "other_definition"),
        }
        for group in self.requests.values():
            first, operation = group[0], group[0]["operation"]
            stream = self.incarnations[first["stream"], first["incarnation"]]
            finals = sorted(
                (
                    attempt
                    for attempt in group
                    if attempt["status"] not in (0, 503, 507) and attempt["end"] < stream["delete"][0]
                ),
                key=lambda attempt: attempt["end"],
            )
            for attempt in group:
                if attempt["status"] == 201 and operation == "part":
                    self.check(
                        "P4b",
                        not model.no_quorum["certain"].contains(first["sent"], attempt["end"]),
                        attempt,
                        "acknowledged without a quorum",
                    )
                if (
                    attempt["error"] in ("", "timeout")
                    and not self.lags.overlaps(attempt["sent"], attempt["end"])
                    and not any(
                        element in fault["nodes"] + fault["links"]
                        and fault["start"] <= attempt["end"]
                        and fault["end"] + 1 >= attempt["sent"]
                        for fault in (
                            model.faults if attempt["end"] - attempt["sent"] > 15.5 or not attempt["status"] else ()
                        )
                        for element in (attempt["origin"], ("publisher", attempt["origin"]))
                    )
                ):
                    self.check(
                        "IN-17",
                        attempt["status"] and attempt["end"] - attempt["sent"] <= 15.5,
                        attempt,
                        "a running origin gave no reply within 15 s",
                    )
            for attempt in finals:
                reply = attempt["reply"] or {}
                if operation in expected_replies and (
                    attempt is finals[0] or attempt["end"] < min(stream["end"][0], attempt["sent"] + 5)
                ):
                    promise, status, reason = expected_replies[operation]
                    self.check(
                        promise,
                        attempt["status"] == status and reply.get("reason") == reason,
                        attempt,
                        f"{operation}: expected {status} {reason}",
                    )
                if attempt["status"] == 409 and operation != "create_other":
                    self.check("IN-6", "next_msn" in reply and "next_part" in reply, attempt, "409 without a position")
                if (
                    operation in ("part", "repeat")
                    and attempt["status"] in (200, 201)
                    and finals[0]["status"] in (200, 201)
                ):
                    self.check(
                        "IN-4", attempt["location"] == finals[0]["location"], attempt, "a repeat got another Location"
                    )
                if operation == "part" and finals[0]["status"] == 409:
                    self.check(
                        "P1c",
                        attempt["status"] == 409,
                        attempt,
                        "an upload was refused at one origin and accepted at another",
                    )
                if operation == "discontinuity":
                    tracks = [track for (epoch, _), track in self.tracks.items() if epoch == stream.get("epoch")]
                    next_msn = max(
                        track.positions[track.count_acknowledged(first["sent"]) - 1][0] + 1 for track in tracks
                    )
                    self.check("IN-11", reply.get("next_msn") == next_msn, attempt, f"expected next_msn {next_msn}")
                if operation == "state" and self.check(
                    "IN-1",
                    attempt["status"] == 200 and reply["epoch"] == stream["epoch"],
                    attempt,
                    "the stream is missing",
                ):
                    for entry in reply["tracks"]:
                        track = self.tracks[reply["epoch"], entry["name"]]
                        count = track.count_acknowledged(attempt["sent"])
                        self.check(
                            "IN-1",
                            not count or (entry["next_msn"], entry["next_part"]) > track.positions[count - 1],
                            attempt,
                            "the position omits an acknowledged part",
                        )
            if operation == "create" and finals:
                self.check(
                    "IN-2",
                    finals[0]["status"] == 201 or (finals[0]["status"] == 200 and len(group) > 1),
                    finals[0],
                    "expected 201",
                )
            if operation == "part" and finals:
                final, track = finals[0], self.tracks[stream.get("epoch"), first["uploads"][0]["track"]]
                silence_s = (
                    final["end"]
                    - ([0] + [part["sent"] for part in track.parts[: track.count_acknowledged(first["sent"])][-1:]])[-1]
                )
                self.check(
                    "IN-13",
                    final["status"] in (200, 201) or (final["status"] == 409 and silence_s > 5.5),
                    final,
                    f"an upload was refused after {silence_s:.1f} s of silence",
                )
                if not model.no_ingest["strict"].overlaps(first["sent"], final["end"]) and not self.lags.overlaps(
                    first["sent"], final["end"]
                ):
                    self.check(
                        "P4a",
                        final["end"] - first["sent"] <= 1.5,
                        dict(final, sent=first["sent"]),
                        "with a quorum, an acknowledgement took over 1.5 s",
                    )

    def check_playlist_content(self, request, stream, epoch, track_name, span) -> Playlist:
        """Checks once per distinct text what does not depend on the time."""
        key = (request["document"], epoch, track_name, span)
        if key in self.checked_documents:
            return self.checked_documents[key]
        playlist = self.checked_documents[key] = parse_playlist(
            zlib.decompress(self.documents[request["document"]]).decode()
        )
        track, previous, target_us = self.tracks[epoch, track_name], None, stream["target_duration_s"] * 10**6
        segments = playlist.segments
        playlist.duration_us = sum(
            segment.duration_us or sum(part[1] for part in segment.parts) for segment in segments
        )
        if segments:
            self.check("PB-9", segments[0].is_date_explicit, request, "the first segment has no date")
        if playlist.skipped_count:
            self.check(
                "PB-5", playlist.duration_us >= 6 * target_us, request, "a segment within 6 target durations is skipped"
            )
        for segment in segments if len(segments) < 60 or request["document"][0] < 16 else segments[:4] + segments[-30:]:
            uploads, name = track.segments.get(segment.msn, []), f"segment {segment.msn}"
            if not self.check(
                "P2b",
                segment.is_gap == (not uploads),
                request,
                f"{name}: is_gap={segment.is_gap}, but it has {len(uploads)} uploads",
            ):
                continue
            expected_parts = [(upload["index"], upload["duration_us"], upload["independent"]) for upload in uploads]
            self.check(
                "P2b",
                segment.parts
                == (expected_parts if segment.uri and segment.parts else expected_parts[: len(segment.parts)]),
                request,
                f"{name} lists other parts",
            )
            if segment.uri:
                self.check(
                    "P2b",
                    segment.uri == f"s{segment.msn}.m4s"
                    and (segment.is_gap or segment.duration_us == sum(part[1] for part in expected_parts)),
                    request,
                    f"{name}: other URI or duration",
                )
                self.check(
                    "P2b",
                    self.identities.setdefault((epoch, track_name, segment.msn), segment.duration_us)
                    == segment.duration_us,
                    request,
                    f"{name} changed its duration",
                )
            self.check(
                "P2b",
                self.identities.setdefault((epoch, track_name, segment.msn, "date"), segment.date_us)
                == segment.date_us,
                request,
                f"{name} changed its date",
            )
            date_us = self.identities.setdefault((epoch, segment.msn, "date"), segment.date_us)
            self.check(
                "P2b",
                abs((date_us or 0) - (segment.date_us or 0)) <= 1000,
                request,
                f"{name} has another date in another rendition",
            )
            if uploads:
                self.check(
                    "IN-3",
                    self.init_ids.setdefault((epoch, track_name, segment.init), uploads[0]["init_id"])
                    == uploads[0]["init_id"],
                    request,
                    f"{name} has another initialization section",
                )
                offset = uploads[0]["discontinuity"] - segment.discontinuity
                self.check(
                    "P2b",
                    offset == (0 if not playlist.skipped_count else offset if previous is None else previous),
                    request,
                    f"{name} has another discontinuity count",
                )
                previous = offset
        if not playlist.has_ended and segments:
            self.check(
                "PB-11",
                playlist.hint_index == track.count_parts_through(playlist.last_position),
                request,
                "the hint is not the next part",
            )
        playlist.segments = segments[-1:]
        return playlist

    def check_playlist(self, request, stream, epoch, track_name, span, query) -> None:
        track, status, sent, head, end, edge = (
            self.tracks[epoch, track_name],
            request["status"],
            request["sent"],
            request["head"],
            request["end"],
            request["edge"],
        )
        part_s, target_s, is_deleted = stream["part_us"] / 1e6, stream["target_duration_s"], stream["delete"][0] < end
        if not query.get("_HLS_msn", "0").isdigit() or ("_HLS_part" in query and "_HLS_msn" not in query):
            if status not in (0, 503) and stream["end"][0] > end and not is_deleted:
                self.check("PB-14", status == 400, request, "an invalid directive did not get 400")
            return
        msn, part = (int(query[name]) if name in query else None for name in ("_HLS_msn", "_HLS_part"))
        acknowledged_count = track.count_acknowledged(sent)
        if status == 400:
            last_msn, last_part = track.positions[acknowledged_count - 1] if acknowledged_count else (-9, 0)
            is_too_far = msn is not None and (
                msn > last_msn + 2 or ((part or 0) - (last_part if msn == last_msn else 0) + 2) * part_s >= 3
            )
            self.check(
                "PB-14", is_too_far, request, f"400, but ({last_msn}, {last_part}) was acknowledged before the request"
            )
            return
        if status not in (0, 200, 503):
            self.check(
                "P2d", status == 404 and is_deleted, request, "a valid reload was refused with another status than 503"
            )
            return
        # The index of the part that releases this reload.
        awaited_index = (
            0 if msn is None else bisect.bisect_left(track.positions, (msn + 1, 0) if part is None else (msn, part))
        )
        is_bursting = self.bursts[epoch].overlaps(sent, end)
        if awaited_index + 3 < len(track.parts) and stream["delete"][0] > end + 1 and not is_bursting:
            deadline = max(sent + 1.0, track.ack_times[awaited_index + 3] + 0.15)
            is_refused = not request["complete"] or status != 200
            if self.has_path(edge, sent - 1.2 * is_refused, min(end, deadline)) and not (
                is_refused and end < deadline and "did not arrive" in request["cause"]
            ):
                self.check(
                    "P3b",
                    not is_refused and end <= deadline,
                    request,
                    "with a path, a reload was refused"
                    if is_refused
                    else "with a path, a reload was held over 3 parts too long",
                )
        if status != 200 or not request["complete"]:
            return
        playlist = self.check_playlist_content(request, stream, epoch, track_name, span)
        last, is_ended = playlist.last_position, playlist.has_ended
        listed_count = (
            track.count_parts_through(last) if last else bisect.bisect_left(track.positions, (playlist.first_msn, 0))
        )
        request["last"], request["directive"] = last, None if msn is None else (msn, INFINITY if part is None else part)
        request["first_msn"], request["complete_msn_end"] = playlist.first_msn, playlist.complete_msn_end
        request["skip_end_msn"] = playlist.first_msn + playlist.skipped_count
        self.reloads[epoch, track_name].append(request)
        self.check("P2d", not is_ended or stream["end"][0] < head, request, "ENDLIST before the end request")
        self.check(
            "P1c",
            not listed_count or track.parts[listed_count - 1]["sent"] < head,
            request,
            "a part is named before its upload",
        )
        for name, position in playlist.reports.items():
            other = self.tracks[epoch, name]
            count = other.count_parts_through(position)
            self.check(
                "PB-6",
                (position in other.positions[count - 1 : count] and other.parts[count - 1]["sent"] < head)
                or position[0] not in other.segments,
                request,
                f"the report of {name} is ahead",
            )
        self.check(
            "PB-5",
            not playlist.skipped_count or "_HLS_skip" in query,
            request,
            "a delta playlist that was not requested",
        )
        self.check("PB-5", not (playlist.skipped_count and is_ended), request, "a delta playlist with ENDLIST")
        if msn is not None and not is_ended:
            self.check(
                "PB-4",
                msn < playlist.complete_msn_end if part is None else (last or (playlist.first_msn, -1)) >= (msn, part),
                request,
                f"a blocking reload ends at {last}",
            )
            if uploads := track.segments.get(msn):
                self.check(
                    "P2a",
                    playlist.first_msn <= msn or uploads[-1]["ack"] + stream["window_s"] < end,
                    request,
                    "a reload inside the window got a playlist that starts after it",
                )
        if msn is None or request["is_new_connection"]:
            self.check(
                "PB-8",
                listed_count >= acknowledged_count,
                request,
                f"the reload omits {acknowledged_count - listed_count} acknowledged parts",
            )
            self.check(
                "PB-8",
                stream["delete"][1] > sent and (is_ended or stream["end"][1] > sent),
                request,
                "the reload omits the end or the deletion",
            )
        is_edge_healthy = not self.model.outages[edge].overlaps(sent, end) and not self.lags.overlaps(sent, end)
        rendered_at = max(sent, head - 0.1) if is_edge_healthy else sent
        self.check(
            "PB-7",
            listed_count >= track.count_acknowledged(rendered_at - min(0.7, max(0.4, 2.5 * part_s))),
            request,
            "the playlist omits an old commit",
        )
        if self.has_path(edge, sent, end) and not is_bursting:
            self.check(
                "P3b",
                track.count_acknowledged(sent - 0.1) - listed_count <= 3,
                request,
                "the playlist trails by over 3 parts",
            )
        if self.model.no_path["certain"][edge].overlaps(sent, end):
            self.check(
                "PB-17",
                not self.model.no_path["certain"][edge].contains(sent - 1.5, end) or not is_edge_healthy,
                request,
                "a playlist without a path",
            )
        earlier_index = bisect.bisect_left(track.positions, (playlist.first_msn, 0)) - 1
        if not playlist.skipped_count and last:
            has_named_start = span == f"live-{playlist.first_msn}"
            span_s = min(stream["window_s"], max(30, 7 * target_s)) if has_named_start else stream["window_s"]
            self.check(
                "PB-2",
                playlist.duration_us >= span_s * 1e6
                or earlier_index < 0
                or track.parts[earlier_index]["ack"] + stream["window_s"] < end,
                request,
                f"the playlist spans less than {span_s} s",
            )

    def check_body(self, request, expected: bytes, is_growing: bool) -> None:
        byte_range, content_range, total = request["range"], request["headers"]["content-range"], len(expected)
        if byte_range and "," not in byte_range:
            first, last = byte_range.split("-")
            start, stop = (
                (max(0, total - int(last)), total) if not first else (int(first), min(total, int(last or total) + 1))
            )
            if request["status"] == 416:
                self.check("PB-13", start >= total, request, f"416 for a file of {total} bytes")
                return
            if request["status"] == 206:
                allowed = [
                    f"bytes {start}-{stop - 1}/{total}",
                    f"bytes {start}-{stop - 1}/*",
                    f"bytes {start}-{last}/*",
                ]
                self.check(
                    "PB-13",
                    content_range in allowed[: 2 + (is_growing and int(last or 0) > 2**32)],
                    request,
                    f"expected Content-Range {allowed[0]}",
                )
                expected = expected[start:stop]
            else:
                self.check("PB-13", start == 0 and stop == total, request, "a range got the whole file")
        else:
            self.check("PB-13" if byte_range else "P1a", request["status"] == 200, request, "expected status 200")
        if request["method"] == "HEAD":
            self.check(
                "P1a",
                request["headers"]["content-length"] in (None, str(len(expected))),
                request,
                "HEAD has another length",
            )
            return
        is_prefix = request["length"] <= len(expected) and zlib.crc32(expected[: request["length"]]) == request["crc"]
        self.check(
            "P1a" if request["complete"] else "P1b",
            is_prefix,
            request,
            f"other bytes than the {len(expected)} published",
        )
        if request["complete"]:
            self.check(
                "P1b", request["length"] >= len(expected), request, f"complete with fewer than {len(expected)} bytes"
            )

    def check_media(self, request, stream, epoch, track_name, name) -> None:
        track, status, sent, end, edge = (
            self.tracks[epoch, track_name],
            request["status"],
            request["sent"],
            request["end"],
            request["edge"],
        )
        if name[0] == "i":
            init_id = self.init_ids.get((epoch, track_name, name))
            if status == 200 and init_id:
                self.check_body(request, get_body(init_id, 700), False)
            elif status not in (0, 200, 503):
                self.check(
                    "PB-15",
                    stream["delete"][0] < end or stream["window_s"] < 100,
                    request,
                    "a listed initialization section was refused",
                )
            return
        number = int(name[1:-4])
        uploads = track.segments.get(number, []) if name[0] == "s" else track.parts[number : number + 1]
        if (
            status in (200, 206, 416)
            and self.check("P1c", bool(uploads) and uploads[0]["sent"] < end, request, "a file that was not uploaded")
            and (uploads[-1]["ack"] < INFINITY or name[0] == "p")
        ):
            self.check_body(
                request,
                b"".join(get_body(upload["body_id"], upload["length"]) for upload in uploads),
                name[0] == "s",
            )
        count = track.count_acknowledged(sent)
        is_retained = stream["delete"][0] > end and (not uploads or uploads[-1]["ack"] + stream["window_s"] > end)
        if status not in (0, 200, 206, 416, 503):
            is_imminent = (
                number <= count + 3
                if name[0] == "p"
                else bool(uploads) and count and number <= track.positions[count - 1][0] + 2
            )
            is_cancelled = not uploads and stream["end"][0] < end
            promise = "P4a" if uploads and uploads[0]["ack"] < sent else "PB-11"
            self.check(
                "PB-15",
                status == 404 and not (is_imminent and is_retained and not is_cancelled),
                request,
                f"{promise}: a retained or imminent file was refused",
            )
            return
        if not uploads or not is_retained or request["timeout_s"] < 1 or stream["delete"][0] < end + 1:
            return
        is_delivered = status in (200, 206, 416) and request["complete"]
        delivered_at = self.delivery_times.get((edge, request["path"]), 0)
        if is_delivered and name[0] == "p" and end - uploads[0]["ack"] < 1:
            self.delivery_times[edge, request["path"]] = end
        if (
            sent - 20 < delivered_at < sent
            and self.model.no_path["strict"][edge].overlaps(sent, end)
            and not self.lags.overlaps(sent, end)
            and not any(
                edge in fault["nodes"] and fault["start"] < end and fault["end"] + GRACE_S > delivered_at - 2
                for fault in self.model.faults
            )
        ):
            self.check(
                "PB-17",
                is_delivered or self.run["arguments"]["small_caches"],
                request,
                "an edge without a path refused a part that it holds",
            )
        if (status == 503 or is_delivered) and (
            uploads[-1]["ack"] < sent - 4
            and (request.get("listed_at") or name[0] == "p")
            and self.has_path(edge, sent, end)
        ):
            self.check("P5b", is_delivered, request, "a rewind was shed without an overload")
        if request.get("audit_attempt") is not None:
            if is_delivered or request["audit_attempt"] == 3:
                self.check(
                    "P4a",
                    is_delivered,
                    request,
                    "an acknowledged part is not fetchable through empty caches",
                )
        elif uploads[-1]["ack"] < sent and (request.get("listed_at") or name[0] == "p"):
            if self.has_path(edge, sent, end):
                message = (
                    "with a path, an existing file was refused or reset"
                    if not is_delivered
                    else "with a path, an existing file started after over 1 s"
                )
                self.check("P3a", is_delivered and request["head"] - sent <= 1.0, request, message)
        elif name[0] == "p" and uploads[0]["ack"] < sent + 3 * stream["target_duration_s"] - 1.2:
            acknowledged_at = uploads[0]["ack"]
            if self.has_path(edge, sent - 1.2 * (not is_delivered), min(end, acknowledged_at + 1)) and not self.bursts[
                epoch
            ].overlaps(acknowledged_at, end):
                providers, outages = self.run["providers"], self.model.outages
                promises = ["D3"] + ["D4"] * (sent - request["moved_at"] < 2 or outages[edge].overlaps(sent - 3, sent))
                promises += ["D5"] * all(
                    outages[other].contains(sent, end) for other in providers if providers[other] != providers[edge]
                )
                promises += ["D1"] * ((edge, request["path"]) in self.cancelled_requests)
                for promise in promises:
                    self.check(
                        promise,
                        is_delivered and end - acknowledged_at <= 1.0,
                        request,
                        "with a path, a held part was late"
                        if is_delivered
                        else "with a path, a held part was refused or reset",
                    )
            for fault in self.throttles:
                if (
                    is_delivered
                    and not request["range"]
                    and sum(link[0] == edge for link in fault["links"]) == len(self.run["shields"])
                    and fault["start"] < acknowledged_at
                    and end < fault["end"]
                    and request["length"] / fault["value"] > 0.3
                ):
                    self.check("D2", request["head"] < end - 0.02, request, "a slow part was not streamed")

    def check_document(self, request, stream_name, name) -> None:
        sent, end, status = request["sent"], request["end"], request["status"]
        streams = [state for (other, _), state in self.incarnations.items() if other == stream_name]
        if status == 404:
            exists = any(
                state["create"][1] < sent
                and min(state["delete"][0], state["end"][0] if "mpd" in name else INFINITY) > end
                for state in streams
            )
            self.check("PB-15", not exists, request, "404 for a stream that exists")
        elif status == 200 and request["complete"]:
            text = zlib.decompress(self.documents[request["document"]]).decode()
            epoch = re.search(r"([0-9a-z]+)/v\d/", text)
            stream = self.epochs.get(epoch and epoch[1])
            if not stream:
                return
            self.check(
                "PB-3",
                stream["delete"][1] > sent - 0.75,
                request,
                "the document names a deleted epoch",
            )
            if "mpd" in name and 'type="dynamic"' in text:
                track = self.tracks[epoch[1], "v0"]
                periods = re.findall(r'<Period id="\w+-(\d+)-(\d+)" start="PT([\d.]+)S"', text)
                for discontinuity, msn, start_s in periods:
                    self.check(
                        "PB-20",
                        self.identities.setdefault((epoch[1], "period", discontinuity, msn), start_s) == start_s,
                        request,
                        "a period changed its start",
                    )
                count = track.count_acknowledged(sent - 0.75)
                if count and periods:
                    self.check(
                        "PB-20",
                        int(periods[-1][0]) >= track.parts[count - 1]["discontinuity"],
                        request,
                        "the newest period is missing",
                    )
        elif self.has_path(request["edge"], sent - 1.2, end) and any(
            self.tracks[state.get("epoch"), "v0"].count_acknowledged(sent) and state["delete"][0] > end + 1
            for state in streams
        ):
            self.check(
                "P3b",
                False,
                request,
                "with a path, a document was refused",
            )

    def check_request(self, request) -> None:
        path, _, query_text = request["path"].partition("?")
        query, status, headers = (
            dict(pair.partition("=")[::2] for pair in query_text.split("&")),
            request["status"],
            request["headers"],
        )
        components = path.split("/")[2:]
        is_media = path.endswith((".m4s", ".mp4"))
        if status:
            self.check(
                "PB-1",
                headers["access-control-allow-origin"] == "*" and (status == 405) == (request["method"] == "DELETE"),
                request,
                "CORS header or method",
            )
            caching = ["max-age=86400, immutable"] if is_media and status < 300 else ["no-store"]
            caching += ["max-age=1, stale-while-revalidate=0"] * ("_HLS_msn" in query and status == 200)
            self.check(
                "PB-19", headers["cache-control"] in caching, request, f"Cache-Control is {headers['cache-control']}"
            )
        if status >= 400 and request["complete"] and request["method"] == "GET" and status != 416:
            self.check(
                "PB-16",
                (status != 503 or headers["retry-after"] == "1") and len(request["cause"].strip().splitlines()) == 1,
                request,
                "Retry-After or cause",
            )
        if request["method"] == "DELETE" or request["error"] == "cancelled":
            return
        if len(components) == 2:
            return self.check_document(request, *components)
        _, epoch, track_name, name = components
        if not (stream := self.epochs.get(epoch)):
            return
        if not self.model.outages[request["edge"]].overlaps(request["sent"], request["end"]) and not self.lags.overlaps(
            request["sent"], request["end"]
        ):
            held_s = (request["head"] or request["end"]) - request["sent"]
            is_growing_range = name[0] == "s" and request["range"]
            self.check(
                "PB-18",
                held_s <= 3 * stream["target_duration_s"] + 0.5,
                request,
                "held for over 3 target durations" + " (a range)" * bool(is_growing_range),
            )
            self.check(
                "P2d",
                bool(status) or request["error"] == "timeout",
                request,
                "a running edge closed the connection without a status",
            )
        if is_media:
            self.check_media(request, stream, epoch, track_name, name)
        else:
            self.check_playlist(request, stream, epoch, track_name, name.partition(".")[0], query)

    def check_media_sequence(self) -> None:
        """Compares each playlist of a player with the last one of that URI that it had received before the request."""
        received = collections.defaultdict(list)
        reloads = itertools.chain.from_iterable(self.reloads.values())
        for request in sorted(reloads, key=lambda request: request["end"]):
            # A probe sends concurrent reloads with arbitrary directives.
            if request["player"] == "probe":
                continue
            earlier = received[request["session"], request["path"].partition("?")[0]]
            if previous := next((other for other in reversed(earlier) if other["end"] <= request["sent"]), None):
                request["base_msn"] = previous["first_msn"]
                has_fallen = request["first_msn"] < request["base_msn"]
                message = f"MEDIA-SEQUENCE fell from {previous['first_msn']} to {request['first_msn']}"
                self.check("RFC 8216", not has_fallen, request, message)
                if request["skip_end_msn"] > request["first_msn"]:
                    self.check("P2b", not has_fallen, request, f"a delta starts before its base: {message}")
                    self.check(
                        "P2b",
                        request["skip_end_msn"] <= previous["complete_msn_end"],
                        request,
                        f"a delta skips to {request['skip_end_msn']}, and its base ends at {previous['complete_msn_end']}",
                    )
            earlier.append(request)

    def check_order(self) -> None:
        for reloads in self.reloads.values():
            newest, newest_by_session = (-1, 0), {}
            for _, is_receipt, _, request in sorted(
                (request[key], key == "end", id(request), request)
                for request in reloads
                if request["last"]
                for key in ("sent", "end")
            ):
                session_newest = newest_by_session.get(request["session"], (-1, 0))
                if is_receipt:
                    newest, newest_by_session[request["session"]] = (
                        max(newest, request["last"]),
                        max(session_newest, request["last"]),
                    )
                elif request["directive"] is None:
                    self.check(
                        "P2c",
                        request["last"] >= newest,
                        request,
                        f"a plain reload ends at {request['last']}, after another viewer received {newest}",
                    )
                elif request["directive"] >= session_newest:
                    self.check(
                        "P2c",
                        request["last"] >= session_newest,
                        request,
                        f"a reload ends at {request['last']}, before {session_newest}",
                    )
        previous_by_session = {}
        for accept in sorted(self.records["accept"], key=lambda accept: accept["time"]):
            _, _, _, epoch, track_name, name = accept["path"].split("/")
            track, number = self.tracks[epoch, track_name], int(name[1:-4])
            uploads = (
                track.segments.get(number, [])[accept["first_part"] :]
                if name[0] == "s"
                else track.parts[number : number + 1]
            )
            if not uploads:
                continue
            if previous := previous_by_session.get(accept["session"]):
                position = (previous["msn"], previous["part"] if previous["track"] == track_name else INFINITY)
                index = track.count_parts_through(position)
                is_expired = (
                    index < len(track.parts)
                    and track.parts[index]["ack"] + self.epochs[epoch]["window_s"] < accept["time"]
                )
                other_tracks = [self.tracks[epoch, f"v{number}"] for number in range(self.epochs[epoch]["track_count"])]
                is_declared = (
                    uploads[0]["part"] == 0
                    and previous is self.tracks[epoch, previous["track"]].segments[previous["msn"]][-1]
                    and previous["msn"] < uploads[0]["msn"]
                    and all(
                        any(msn not in other.segments for other in other_tracks)
                        for msn in range(previous["msn"] + 1, uploads[0]["msn"])
                    )
                )
                self.check(
                    "P2a",
                    uploads[0]["index"] == index or is_expired or is_declared,
                    dict(accept, sent=accept["time"], end=accept["time"]),
                    "a viewer skipped or repeated parts",
                )
            previous_by_session[accept["session"]] = uploads[-1]

    def check_taps(self) -> None:
        """Compares the bytes on the proxied links with the distinct media, in runs whose only faults are evictions."""
        faults = [fault for fault in self.model.faults if fault["start"] < self.run["end"]]
        for tap in (
            self.records["tap"]
            if all(fault["fault"] == "evict" for fault in faults) and not self.run["arguments"]["small_caches"]
            else ()
        ):
            requested_paths = {request["path"] for request in self.records["request"] if request["sent"] < tap["time"]}
            media_bytes = record_count = 0
            for (epoch, name), track in list(self.tracks.items()):
                directory = f"/live/{self.epochs[epoch]['name']}/{epoch}/{name}/"
                # Pre-loaded parts count if they are requested, or lie in the first 60 s, which precede the detection of the burst.
                media_bytes += sum(
                    part["length"]
                    for part in track.parts
                    if "due" in part
                    or part["index"] < 300
                    or track.parts[-1]["msn"] - part["msn"] < 3
                    or {f"{directory}p{part['index']}.m4s", f"{directory}s{part['msn']}.m4s"} & requested_paths
                )
                record_count += len(track.parts)
            allowed_bytes = 1.1 * media_bytes + 300 * record_count + 10_000 * (tap["time"] - self.run["start"])
            for promise, nodes, sources in (
                ("P5a", self.run["shields"], self.run["origins"]),
                ("D1", self.run["edges"] * (not faults), self.run["shields"]),
            ):
                for node in nodes:
                    byte_count = sum(tap["byte_counts"][node, source] for source in sources)
                    self.tap_ratios[node] = round(byte_count / media_bytes, 3)
                    self.check(
                        promise,
                        byte_count <= allowed_bytes,
                        dict(tap, node=node, sent=self.run["start"], end=tap["time"]),
                        f"{byte_count} bytes for {media_bytes} bytes of media",
                    )

    def run_checks(self) -> None:
        self.build_reference()
        self.check_ingest()
        self.reloads, self.throttles = (
            collections.defaultdict(list),
            [fault for fault in self.model.faults if fault["fault"] == "throttle"],
        )
        self.cancelled_requests = {
            (request["edge"], request["path"])
            for request in self.records["request"]
            if request["timeout_s"] < 1 and not request["complete"]
        }
        for request in sorted(self.records["request"], key=lambda request: request["end"]):
            self.check_request(request)
        self.check_order()
        self.check_media_sequence()
        self.check_taps()
        self.check_counts["crash"] += 1
        for crash in self.records["crash"]:
            self.check("crash", False, dict(crash, sent=crash["time"], end=crash["time"]), "a node exited by itself")
        for fault in self.model.faults:
            if "is_ready" in fault:
                self.check(
                    "OR-6",
                    fault["is_ready"],
                    {"sent": fault["end"], "end": fault["ready"]},
                    "an origin was not ready within 60 s of its restart",
                )

    def describe_record(self, record) -> str:
        fields = {
            key: record[key]
            for key in (
                "edge",
                "origin",
                "stream",
                "operation",
                "path",
                "range",
                "status",
                "length",
                "error",
                "cause",
                "reply",
                "player",
                "node",
            )
            if record.get(key)
        }
        return f"{record['sent'] - self.run['start']:.2f}-{record['end'] - self.run['start']:.2f} " + " ".join(
            str(value).strip()[:130] for value in fields.values()
        )

    def print_report(self, example_count=3) -> None:
        print(
            f"{len(self.records['request'])} requests, {len(self.records['ingest'])} ingest attempts, {len(self.model.faults)} faults, {len(self.lags.starts)} client stalls"
        )
        groups = collections.defaultdict(list)
        for promise, message, record in self.violations:
            groups[promise, re.sub(r"\d+", "N", message)].append((message, record))
        for (promise, _), entries in sorted(groups.items()):
            print(f"== {promise} {len(entries)} times: {entries[0][0]}")
            episodes = []
            for _, record in sorted(entries, key=lambda entry: entry[1]["end"]):
                if episodes and record["end"] < episodes[-1][-1]["end"] + 2.5:
                    episodes[-1].append(record)
                else:
                    episodes.append([record])
            for episode in sorted(episodes, key=len, reverse=True)[:example_count]:
                print(
                    f"   {len(episode)} until {episode[-1]['end'] - self.run['start']:.1f}: {self.describe_record(episode[0])}\n"
                    f"      faults: {self.model.describe_faults(episode[0]['sent'], episode[0]['end'])}"
                )
        if self.tap_ratios:
            print(f"upstream bytes per byte of distinct media: {self.tap_ratios}")
        print("checks: " + json.dumps(dict(sorted(self.check_counts.items()))))


def check_directory(directory, example_count=3) -> int:
    checker = Checker(read_directory(directory))
    checker.run_checks()
    checker.print_report(example_count)
    counts = collections.Counter(promise for promise, _, _ in checker.violations)
    (Path(directory) / "summary.json").write_text(
        json.dumps(
            {
                "checks": checker.check_counts,
                "violations": counts,
                "fault_count": len(checker.model.faults),
                "request_count": len(checker.records["request"]),
                "ingest_count": len(checker.records["ingest"]),
            }
        )
    )
    return len(checker.violations)


if __name__ == "__main__":
    sys.exit(1 if check_directory(sys.argv[1], *map(int, sys.argv[2:])) else 0)
