"""Runs a cluster under publishers, players and random faults, records every exchange, and checks the record.

Usage: history_load.py --seed 1 --duration 120 [--profile calm|single|overlap|dense] [--faults KIND,...] [--regions 2]
                       [--small-caches] [--viewers 90] [--extra-streams 0] [--size-scale 1] [--repeated-bodies 0] [--output DIRECTORY]
The seed fixes the random choices, but not the timing. The record (*.pickle) and the node logs stay in --output,
and `history_checker.py DIRECTORY` checks them again. The exit status is 1 after a violation, and 2 after a set-up error.
A run takes about 40 s longer than --duration. `history_checker_selftest.py DIRECTORY` plants violations in a record.
"""

import argparse
import hashlib
import itertools
import pickle
import signal
import zlib

from history_support import *

OPEN_END = 9007199254740991


@dataclass
class StreamSpec:
    name: str
    track_count: int
    weight: float
    part_bytes: int = 3000
    part_us: int = 333_333
    parts_per_segment: int = 6
    target_duration_s: int = 2
    window_s: int = 7200
    uses_last: bool = True
    prefill_segments: int = 0
    actions: tuple = ()
    size_scale: float = 1.0  # Applies to live parts only.


STREAMS = [
    # The start of new viewers' playlists moves to segment 256 during a run.
    StreamSpec("final", 4, 10, part_bytes=12000, prefill_segments=260),
    StreamSpec(
        "short",
        2,
        2,
        window_s=24,
        uses_last=False,
        part_us=400_000,
        parts_per_segment=5,
        actions=("idle", "none", "discontinuity"),
    ),
    StreamSpec(
        "restart",
        3,
        4,
        prefill_segments=70,
        actions=("discontinuity", "new_init", "dead_track", "writer", "dead_track"),
    ),
    StreamSpec("cycle", 2, 3, actions=("recreate", "end_and_recreate")),
    StreamSpec(
        "fast",
        2,
        1.5,
        part_bytes=800,
        part_us=200_000,
        parts_per_segment=5,
        target_duration_s=1,
        window_s=60,
        prefill_segments=100,
    ),
    StreamSpec(
        "medium",
        2,
        2,
        part_bytes=500,
        part_us=250_000,
        parts_per_segment=4,
        target_duration_s=1,
        window_s=140,
        prefill_segments=200,
        actions=("discontinuity", "new_init", "dead_track", "none"),
    ),
    StreamSpec("rare1", 1, 0.2, part_bytes=60000),
    StreamSpec("rare2", 2, 0.1, actions=("idle", "discontinuity"), uses_last=False),
    StreamSpec("rare3", 1, 0.05, prefill_segments=1100, part_bytes=200),
]


def configure_streams(arguments: dict) -> None:
    """Applies --extra-streams and --size-scale to STREAMS, once in each process."""
    STREAMS.extend(
        StreamSpec(
            f"extra{index}",
            1 + index % 2,
            0.05,
            part_bytes=2000,
            prefill_segments=20 * (index % 3),
            window_s=[7200, 30][index % 2],
            uses_last=index % 4 < 2,
            actions=("none", "idle", "discontinuity", "end_and_recreate")[: 1 + index % 4],
        )
        for index in range(arguments["extra_streams"])
    )
    for spec in STREAMS:
        spec.size_scale = arguments["size_scale"]


class Recorder:
    def __init__(self, path) -> None:
        self.file, self.document_ids = open(path, "wb"), set()  # noqa: SIM115

    def write_record(self, kind: str, **fields) -> None:
        pickle.dump((kind, fields), self.file)

    async def record_lag(self, name: str) -> None:
        """Records the intervals in which this process did not run, which void time limits."""
        while True:
            started_at = get_time()
            await asyncio.sleep(0.02)
            if get_time() - started_at > 0.1:
                self.write_record("lag", process=name, start=started_at, end=get_time())


class Publisher:
    """Publishes one stream, with hedged, repeated and conflicting requests."""

    body_ids = itertools.count(1)

    def __init__(self, spec, context, recorder, rng) -> None:
        self.spec, self.context, self.recorder, self.rng = spec, context, recorder, rng
        self.clients = {origin: Http1Client(port) for origin, port in context["ingest_ports"].items()}
        self.order, self.tasks = rng.sample(list(self.clients), 3), set()
        self.tracks = [f"v{index}" for index in range(spec.track_count)]
        self.incarnation, self.writer, self.is_live = 0, "", False
        self.revision = 0

    async def send_attempt(self, origin, method, suffix, body, fields) -> Response:
        headers = {"Authorization": f"Bearer {self.context['tokens']['admin' if method == 'DELETE' else 'ingest']}"}
        headers["Livetier-Revision"] = str(self.revision)
        response = Response(get_time(), finished_at=get_time() + 1, error="cancelled")
        try:
            response = await self.clients[origin].send_request(
                f"/v1/streams/{self.spec.name}{suffix}", method, body, headers, 17
            )
            self.revision = max(self.revision, int(response.headers.get("livetier-revision", 0)))
        finally:
            is_json = response.is_complete and "json" in response.headers.get("content-type", "")
            self.recorder.write_record(
                "ingest",
                stream=self.spec.name,
                origin=origin,
                sent=response.sent_at,
                end=response.finished_at,
                status=response.status if response.is_complete else 0,
                location=response.headers.get("location"),
                reply=json.loads(response.body) if is_json else None,
                error=response.error,
                **fields,
            )
        return response

    def start_task(self, coroutine) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def send_request(self, operation, method, suffix, body=b"", hedge_delay_s=0.1, **fields) -> Response:
        """Repeats the request at the next origin until one gives a final reply. Slower attempts continue."""
        fields = dict(fields, operation=operation, incarnation=self.incarnation, request_id=next(self.body_ids))
        attempts, order = {}, list(self.order)
        for origin in itertools.cycle(order):
            if origin not in attempts.values():
                attempts[self.start_task(self.send_attempt(origin, method, suffix, body, fields))] = origin
            done, _ = await asyncio.wait(attempts, timeout=hedge_delay_s, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                origin, response = attempts.pop(task), task.result()
                if response.is_complete and response.status not in (503, 408, 507):
                    self.order.sort(key=lambda name: name != origin)
                    return response
                await asyncio.sleep(0.02)

    def create_part(self, track, msn, part) -> dict:
        spec = self.spec
        duration_us = spec.part_us + (
            spec.target_duration_s * 10**6 - spec.part_us * spec.parts_per_segment if part == 0 else 0
        )
        length = spec.part_bytes * (3 if part == 0 else 1) + self.rng.randrange(200)
        body_id, length = next(self.body_ids), min(3 << 20, int(length * (spec.size_scale if self.is_live else 1)))
        if self.is_live and self.rng.random() < self.context["arguments"]["repeated_bodies"]:
            body_id, length = 10**9 + self.rng.randrange(40), int(5000 * spec.size_scale)
        return {
            "track": track,
            "msn": msn,
            "part": part,
            "body_id": body_id,
            "length": length,
            "duration_us": duration_us,
            "independent": part % 3 == 0,
            "last": spec.uses_last and part == spec.parts_per_segment - 1,
            "writer": self.writer,
            "init_id": self.inits[track],
            "discontinuity": self.discontinuity,
        }

    def format_part(self, upload) -> str:
        writer = f"&writer={upload['writer']}" if upload["writer"] else ""
        return f"{upload['msn']}/{upload['part']}?duration_us={upload['duration_us']}&independent={int(upload['independent'])}&last={int(upload['last'])}{writer}"

    async def send_part(self, upload, operation="part", **options) -> Response:
        body = create_body(upload["body_id"], upload["length"])
        return await self.send_request(
            operation,
            "PUT",
            f"/tracks/{upload['track']}/parts/{self.format_part(upload)}",
            body,
            uploads=[upload],
            **options,
        )

    async def put_inits(self) -> None:
        for track in self.tracks:
            self.inits[track] = next(self.body_ids)
            await self.send_request(
                "init",
                "PUT",
                f"/tracks/{track}/init" + (f"?writer={self.writer}" if self.writer else ""),
                create_body(self.inits[track], 700),
            )

    async def create_stream(self) -> None:
        spec, self.inits, self.discontinuity = self.spec, {}, 0
        self.incarnation += 1
        tracks = [
            {"name": track, "kind": "video", "bandwidth": 400_000 * (index + 1), "codecs": "avc1.64001e"}
            for index, track in enumerate(self.tracks)
        ]
        definition = {
            "target_duration_s": spec.target_duration_s,
            "part_target_s": (spec.part_us + 667) // 1000 / 1000,
            "window_s": spec.window_s,
            "segment_duration_us": spec.target_duration_s * 10**6,
            "tracks": tracks,
        }
        await self.send_request("create", "PUT", "", json.dumps(definition).encode())
        await self.send_request("state", "GET", "")
        await self.send_request("create_again", "PUT", "", json.dumps(definition).encode())
        await self.send_request("create_other", "PUT", "", json.dumps(dict(definition, window_s=999)).encode())
        await self.put_inits()
        first_msn = self.rng.choice([0, 1, 1000, self.rng.randrange(10**9)])
        self.positions = {track: (first_msn, 0) for track in self.tracks}

    async def prefill_track(self, track) -> None:
        first_msn, spec = self.positions[track][0], self.spec
        positions = [
            (first_msn + offset, part)
            for offset in range(spec.prefill_segments)
            for part in range(spec.parts_per_segment)
        ]
        for start in range(0, len(positions), 240):
            uploads = [self.create_part(track, *position) for position in positions[start : start + 240]]
            date = f"&date={datetime.utcfromtimestamp(time.time() - spec.prefill_segments * spec.target_duration_s).isoformat()}Z"
            body = b"".join(
                f"{self.format_part(upload)}{date * (start + index == 0)} {upload['length']}\n".encode()
                + create_body(upload["body_id"], upload["length"])
                for index, upload in enumerate(uploads)
            )
            for _ in range(1 + (start == 0)):
                await self.send_request(
                    "batch", "POST", f"/tracks/{track}/parts", body, hedge_delay_s=5, uploads=uploads
                )
        self.positions[track] = (first_msn + spec.prefill_segments, 0)

    async def send_extra_request(self, upload) -> None:
        choice = self.rng.randrange(5)
        self.order = self.rng.sample(self.order, 3)
        if choice == 0:
            await self.send_part(upload, "repeat")
        elif choice == 1:
            await self.send_part(dict(upload, body_id=next(self.body_ids)), "other_value")
        elif choice == 2:
            await self.send_part(dict(upload, body_id=next(self.body_ids), msn=upload["msn"] + 10**6), "position_ahead")
        else:
            await self.send_request("state", "GET", "")

    async def publish_track(self, track, first_msn, started_at, end_at, silent_until) -> None:
        spec, previous_at = self.spec, 0.0
        get_due_time = lambda msn, part: (
            started_at + ((msn - first_msn) * spec.parts_per_segment + part + 1) * spec.part_us / 1e6
        )
        await asyncio.sleep(max(0, silent_until - get_time()))
        while get_due_time(*self.positions[track]) < end_at and get_time() < self.context["end_at"]:
            msn, part = self.positions[track]
            await asyncio.sleep(max(0, max(get_due_time(msn, part), previous_at + spec.part_us / 4e6) - get_time()))
            upload, previous_at = self.create_part(track, msn, part), get_time()
            upload["due"] = get_due_time(msn, part)
            response = await self.send_part(upload, hedge_delay_s=0.001 if self.rng.random() < 0.05 else 0.1)
            if response.is_success:
                self.positions[track] = (msn, part + 1) if part + 1 < spec.parts_per_segment else (msn + 1, 0)
                if self.rng.random() < 0.1:
                    await self.send_extra_request(upload)
            elif response.status == 409 and (reply := json.loads(response.body)).get("reason") in (
                "position_passed",
                "position_ahead",
            ):
                self.positions[track] = (reply["next_msn"], 0) if not reply["next_part"] else (reply["next_msn"] + 1, 0)
            else:
                self.is_broken = True
                return

    async def publish_stream(self) -> None:
        spec, rng, action = self.spec, self.rng, "none"
        await self.create_stream()
        await asyncio.gather(*(self.prefill_track(track) for track in self.tracks))
        self.is_live = True
        while get_time() < self.context["end_at"]:
            msn, part = max(self.positions.values())
            started_at, self.is_broken = get_time() - part * spec.part_us / 1e6, False
            end_at = get_time() + (
                rng.uniform(16, 30) if action == "dead_track" else rng.uniform(5, 25) if spec.actions else 10**6
            )
            dead_track = rng.choice(self.tracks) if action == "dead_track" else None
            await asyncio.gather(
                *(
                    self.publish_track(
                        track,
                        msn,
                        started_at,
                        end_at + rng.uniform(0, 1),
                        get_time() + rng.uniform(3, 14) * (track == dead_track),
                    )
                    for track in self.tracks
                )
            )
            if get_time() >= self.context["end_at"]:
                return
            action = "recreate" if self.is_broken else rng.choice(spec.actions)
            if action == "idle":
                await asyncio.sleep(min(rng.choice([3, 8, 20, 40]), self.context["end_at"] - get_time()))
            elif action in ("discontinuity", "new_init", "writer"):
                self.writer = f"w{rng.randrange(3)}" if action == "writer" else self.writer
                query = f"?request_id={next(self.body_ids)}" + (f"&writer={self.writer}" if self.writer else "")
                response = await self.send_request("discontinuity", "POST", f"/discontinuity{query}")
                self.discontinuity += 1
                self.positions = {track: (json.loads(response.body)["next_msn"], 0) for track in self.tracks}
                if action != "discontinuity":
                    await self.put_inits()
                await asyncio.sleep(rng.choice([0, 0, 1, 3]))
            elif action in ("recreate", "end_and_recreate"):
                if action == "end_and_recreate":
                    await self.send_request("end", "POST", "/end")
                    await self.send_part(
                        self.create_part(self.tracks[0], *self.positions[self.tracks[0]]), "stream_ended"
                    )
                    await asyncio.sleep(rng.uniform(0, 8))
                await self.send_request("delete", "DELETE", "", hedge_delay_s=1)
                await asyncio.sleep(rng.choice([0, 0, 2]))
                self.writer = ""
                await self.create_stream()


class Player:
    """One viewer. It plays sessions of several kinds, and changes edges after a failure or at random."""

    playlists: dict = {}
    KINDS = ["hint"] * 8 + [
        "segment",
        "segment",
        "range",
        "dash",
        "dash",
        "rewind",
        "rewind",
        "probe",
        "cancel",
        "sleeper",
    ]

    def __init__(self, name, context, recorder, rng, tls_context) -> None:
        self.name, self.context, self.recorder, self.rng = name, context, recorder, rng
        self.is_http2 = h2 is not None and tls_context is not None and rng.random() < 0.3
        self.clients = {
            edge: Http2Client(port, tls_context) if self.is_http2 else Http1Client(port + 1)
            for edge, port in context["edge_ports"].items()
        }
        self.edge, self.kind, self.session, self.moved_at = rng.choice(list(self.clients)), "audit", name, 0.0

    async def fetch(self, path, byte_range=None, method="GET", timeout_s=8.0, edge=None, **fields) -> Response:
        edge, headers, document_id = edge or self.edge, {"Range": f"bytes={byte_range}"} if byte_range else {}, None
        if ".m3u8" in path and self.rng.random() < 0.5:
            headers["Accept-Encoding"] = "gzip"
        response = await self.clients[edge].send_request(path, method, headers=headers, timeout_s=timeout_s)
        if response.is_success and method == "GET" and ".m4s" not in path and ".mp4" not in path:
            response.text = response.get_text()
            document_id = hashlib.blake2b(response.text.encode(), digest_size=10).digest()
            if document_id not in self.recorder.document_ids:
                self.recorder.document_ids.add(document_id)
                self.recorder.write_record("document", id=document_id, text=zlib.compress(response.text.encode(), 1))
            if "#EXT-X-TARGETDURATION" in response.text[:99]:
                if len(self.playlists) > 300:
                    self.playlists.clear()
                response.playlist = self.playlists[document_id] = self.playlists.get(document_id) or parse_playlist(
                    response.text
                )
        header_names = (
            "cache-control",
            "retry-after",
            "access-control-allow-origin",
            "content-range",
            "content-length",
        )
        self.recorder.write_record(
            "request",
            session=self.session,
            player=self.kind,
            edge=edge,
            path=path,
            range=byte_range,
            method=method,
            sent=response.sent_at,
            head=response.first_byte_at,
            end=response.finished_at,
            status=response.status,
            complete=response.is_complete,
            error=response.error,
            length=len(response.body),
            crc=zlib.crc32(response.body),
            document=document_id,
            timeout_s=timeout_s,
            is_http2=self.is_http2,
            is_new_connection=response.is_new_connection,
            headers={name: response.headers.get(name) for name in header_names},
            cause=response.body[:200].decode(errors="replace") if response.status >= 400 else "",
            moved_at=self.moved_at,
            **fields,
        )
        return response

    async def change_edge(self, response=None) -> None:
        if response is not None:
            await asyncio.sleep(self.rng.choice([0.05, 0.2, 1.0]))
            if self.is_sticky:
                return
        self.edge, self.moved_at = self.rng.choice(list(self.clients)), get_time()

    def is_running(self) -> bool:
        return get_time() < self.session_end_at

    async def run_sessions(self) -> None:
        rng = self.rng
        for session_index in itertools.count():
            if get_time() > self.context["end_at"]:
                return
            self.spec = rng.choices(STREAMS, [spec.weight for spec in STREAMS])[0]
            self.kind, self.session, self.is_sticky = (
                rng.choice(self.KINDS),
                f"{self.name}.{session_index}",
                rng.random() < 0.5,
            )
            self.session_end_at = min(
                self.context["end_at"], get_time() + (60 if self.kind == "sleeper" else rng.uniform(4, 30))
            )
            entry = "dvr" if self.kind == "rewind" or rng.random() < 0.2 else "master"
            await self.change_edge()
            if self.kind == "dash":
                await self.play_dash()
                continue
            response = await self.fetch(f"/live/{self.spec.name}/{entry}.m3u8")
            if not response.is_success:
                await self.change_edge(response)
                continue
            uri = rng.choice(re.findall(r"^[^#].*\.m3u8$", response.text, re.M))
            directory, _, self.playlist_name = uri.rpartition("/")
            self.directory = f"/live/{self.spec.name}/{directory}/"
            await {
                "range": self.play_ranges,
                "rewind": self.play_rewind,
                "probe": self.send_probes,
                "cancel": self.cancel_requests,
            }.get(self.kind, self.play_hls)()
            if rng.random() < 0.5:
                for client in self.clients.values():
                    client.close()

    async def load_playlist(self, query="", **options) -> Response:
        return await self.fetch(f"{self.directory}{self.playlist_name}{'?' * bool(query)}{query}", **options)

    async def play_hls(self) -> None:
        """Plays parts with hints, or whole segments. Each accepted file is recorded, for the continuity check."""
        rng, position, directive, hint, checked_inits = self.rng, None, None, None, set()
        uses_parts, skip = self.kind != "segment", rng.choice(["", "", "_HLS_skip=YES", "_HLS_skip=v2"])
        roam_probability, sleep_at = rng.choice([0, 0, 0.1]), get_time() + 3 if self.kind == "sleeper" else 10**12
        loaded_at = {}
        while self.is_running():
            if get_time() > sleep_at:
                sleep_at = 10**12
                await asyncio.sleep(min(rng.choice([8, 20, 36]), self.session_end_at - get_time()))
            query = (
                [f"_HLS_msn={directive[0]}" + (f"&_HLS_part={directive[1]}" if uses_parts else "")] if directive else []
            )
            # RFC 8216bis allows a delta while the playlist of that rendition is under half the skip boundary old.
            may_skip = get_time() < loaded_at.get(self.directory, -1e9) + 3 * self.spec.target_duration_s
            response = await self.load_playlist("&".join(query + [skip] * (bool(skip) and may_skip)))
            if response.status == 404:
                break
            if not response.is_success:
                await self.change_edge(response)
                directive = directive if rng.random() < 0.5 else None
                continue
            playlist, received_at = response.playlist, response.finished_at
            loaded_at[self.directory] = received_at
            if position is None and playlist.segments:
                position = (
                    playlist.last_position
                    if uses_parts
                    else (max(playlist.first_msn, playlist.complete_msn_end - 1), 0)
                )
            while position and self.is_running():
                if position[0] < playlist.first_msn:
                    position = (playlist.first_msn, 0)
                segment = playlist.find_segment(position[0])
                if segment is None:
                    # This player keeps no earlier playlist, so it needs a full one for a skipped segment.
                    if position[0] < playlist.first_msn + playlist.skipped_count:
                        del loaded_at[self.directory]
                    break
                if segment.is_gap or (segment.uri and segment.parts and position[1] >= len(segment.parts)):
                    position = (position[0] + 1, 0)
                    continue
                if (
                    segment.init
                    and (self.directory, segment.init) not in checked_inits
                    and (await self.fetch(self.directory + segment.init, listed_at=received_at)).is_success
                ):
                    checked_inits.add((self.directory, segment.init))
                if uses_parts and position[1] < len(segment.parts):
                    path, next_position = (
                        f"{self.directory}p{segment.parts[position[1]][0]}.m4s",
                        (position[0], position[1] + 1),
                    )
                elif segment.uri:
                    path, next_position = self.directory + segment.uri, (position[0] + 1, 0)
                else:
                    break
                media = await hint[1] if hint and hint[0] == path and hint[2] == self.edge else None
                if not (media and media.is_success):
                    media = await self.fetch(path, listed_at=received_at)
                if media.status == 404:
                    return
                if not media.is_success:
                    await self.change_edge(media)
                    break
                self.recorder.write_record(
                    "accept", session=self.session, path=path, first_part=position[1], time=get_time(), edge=self.edge
                )
                position = next_position
            directive = position
            if playlist.has_ended and (not position or position[0] >= playlist.complete_msn_end):
                break
            if not position:
                await asyncio.sleep(0.3)
            elif uses_parts and position[1] == 0 and playlist.reports and rng.random() < 0.2:
                track = rng.choice(list(playlist.reports))
                if playlist.reports[track][0] >= position[0] - 1:
                    self.directory = self.directory.rsplit("/", 2)[0] + f"/{track}/"
                    directive = playlist.reports[track]
            elif uses_parts and playlist.hint_index is not None:
                path = f"{self.directory}p{playlist.hint_index}.m4s"
                if not hint or hint[0] != path:
                    hint = (path, asyncio.create_task(self.fetch(path, is_hint=True)), self.edge)
            if rng.random() < roam_probability:
                await self.change_edge()
                directive = directive if rng.random() < 0.5 else None

    def choose_range(self, length: int) -> str:
        first = self.rng.randrange(length)
        return self.rng.choice(
            [
                f"{first}-",
                f"{first}-{first + self.rng.randrange(length)}",
                f"-{first + 1}",
                f"{first}-{OPEN_END}",
                f"0-{OPEN_END}",
                "0-",
                "0-9,20-29",
            ]
        )

    async def play_ranges(self) -> None:
        while self.is_running():
            response = await self.load_playlist()
            if not response.is_success or not response.playlist.segments or response.playlist.has_ended:
                return await self.change_edge(response)
            playlist, size = response.playlist, int(self.spec.part_bytes * self.spec.size_scale)
            requests = [
                self.fetch(
                    f"{self.directory}s{max(playlist.first_msn, playlist.complete_msn_end + self.rng.randrange(-3, 2))}.m4s",
                    self.choose_range(size * 9),
                )
                for _ in range(2)
            ]
            requests += [
                self.fetch(
                    f"{self.directory}p{max(0, playlist.hint_index + self.rng.randrange(-3, 4))}.m4s",
                    self.choose_range(size),
                    edge=self.rng.choice(list(self.clients)),
                )
                for _ in range(2)
            ]
            await asyncio.gather(asyncio.sleep(0.5), *requests)

    async def play_rewind(self) -> None:
        while self.is_running():
            response = await self.load_playlist()
            if not response.is_success or not response.playlist.segments:
                return await self.change_edge(response)
            segments = [segment for segment in response.playlist.segments if segment.uri and not segment.is_gap]
            start = self.rng.choice([0, self.rng.randrange(len(segments) + 1)])
            for segment in segments[start : start + 8]:
                for _ in range(4):
                    media = await self.fetch(self.directory + segment.uri, listed_at=response.finished_at)
                    if media.is_success or media.status == 404 or not self.is_running():
                        break
                    await asyncio.sleep(1)
                await asyncio.sleep(0.4)
            await asyncio.sleep(0.2)

    async def play_dash(self) -> None:
        number, query = None, ""
        while self.is_running():
            response = await self.fetch(f"/live/{self.spec.name}/manifest.mpd{query}", wall_time=time.time())
            if (
                not response.is_success
                or 'type="static"' in response.text
                or "mediaPresentationDuration" in response.text
            ):
                return await self.change_edge(response)
            period = response.text.rpartition("<Period ")[2]
            query = re.search(r"manifest.mpd([^<]*)</Location>", response.text)[1].replace("&amp;", "&")
            # An idle stream's manifest has no segments once they have all expired.
            if "<SegmentTimeline>" not in period and self.spec.window_s < 7200:
                continue
            media, first_number, timeline = self.rng.choice(
                re.findall(r' media="([^"]+)" startNumber="(\d+)"(.*?)</SegmentTimeline>', period)
            )
            live_number = (
                int(first_number)
                - 1
                + sum(1 + int(r or 0) for r in re.findall(r'<S (?:t="\d+" )?d="\d+"(?: r="(\d+)")?/>', timeline))
            )
            number = live_number if number is None or abs(number - live_number) > 2 else number
            segment, _ = await asyncio.gather(
                self.fetch(f"/live/{self.spec.name}/{media.replace('$Number$', str(number))}", timeout_s=12),
                asyncio.sleep(0.3),
            )
            number += segment.is_success or segment.status == 404
            if not segment.is_success:
                await self.change_edge(segment)

    async def send_probes(self) -> None:
        """Sends requests at the limits of the API, to other edges than the one that supplied the playlist."""
        rng = self.rng
        while self.is_running():
            response = await self.load_playlist()
            if not response.is_success or not response.playlist.segments or response.playlist.has_ended:
                return await self.change_edge(response)
            (msn, _), index, edge = (
                response.playlist.last_position,
                response.playlist.hint_index,
                rng.choice(list(self.clients)),
            )
            await asyncio.gather(
                self.load_playlist(edge=edge),
                self.load_playlist(
                    f"_HLS_msn={msn + rng.randrange(5)}&_HLS_part={rng.randrange(12)}&unknown=1", edge=edge
                ),
                self.load_playlist(f"_HLS_msn={max(0, msn + rng.randrange(-2, 4))}&_HLS_skip=YES", edge=edge),
                self.load_playlist(rng.choice(["_HLS_part=1", "_HLS_msn=x"]), edge=edge),
                self.fetch(f"{self.directory}p{index + rng.randrange(6)}.m4s", edge=edge),
                self.fetch(
                    f"{self.directory}p{max(0, index - 1)}.m4s",
                    edge=edge,
                    method=rng.choice(["GET", "GET", "HEAD", "DELETE"]),
                ),
                self.fetch(f"{self.directory}p{rng.randrange(index + 1)}.m4s", edge=edge),
                self.fetch(f"{self.directory}s{msn + rng.randrange(4)}.m4s", edge=edge, timeout_s=14),
                asyncio.sleep(0.5),
            )
            await self.change_edge()

    async def cancel_requests(self) -> None:
        while self.is_running():
            response = await self.load_playlist()
            if not response.is_success or not response.playlist.segments or response.playlist.has_ended:
                return await self.change_edge(response)
            index, msn = response.playlist.hint_index, response.playlist.complete_msn_end
            paths = [f"p{index}.m4s", f"s{msn}.m4s", f"p{self.rng.randrange(index + 1)}.m4s"]
            await asyncio.gather(
                asyncio.sleep(0.4),
                *(self.fetch(self.directory + path, timeout_s=self.rng.uniform(0.002, 0.35)) for path in paths),
            )


def run_clients(role: str, index: int, context: dict) -> None:
    configure_streams(context["arguments"])

    async def run_tasks() -> bool:
        recorder = Recorder(Path(context["directory"]) / f"{role}-{index}.pickle")
        _lag_task = asyncio.create_task(recorder.record_lag(role))
        create_rng = lambda name: random.Random(f"{context['seed']}/{role}/{index}/{name}")
        if role == "publisher":
            tasks = [Publisher(spec, context, recorder, create_rng(spec.name)).publish_stream() for spec in STREAMS]
        else:
            tls_context = ssl.create_default_context(cafile=Path(context["directory"]) / "ca.pem")
            tls_context.set_alpn_protocols(["h2"])
            await asyncio.sleep(3)
            tasks = [
                Player(f"{index}.{number}", context, recorder, create_rng(number), tls_context).run_sessions()
                for number in range(context["viewers"])
            ]
        done, _ = await asyncio.wait(map(asyncio.create_task, tasks), timeout=context["end_at"] + 9 - get_time())
        errors = [task.exception() for task in done if task.exception()]
        for error in errors:
            sys.excepthook(type(error), error, error.__traceback__)
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(0.2)
        recorder.file.close()
        return not errors

    if not asyncio.run(run_tasks()):
        sys.exit(2)


class FaultInjector:
    """Applies random faults. At most one origin has a lost or old disk until all three are ready again."""

    KINDS = [
        "kill",
        "kill",
        "terminate",
        "pause",
        "pause",
        "isolate",
        "isolate",
        "cut",
        "one_way",
        "drop",
        "reset",
        "refuse",
        "delay",
        "throttle",
        "starve",
        "evict",
        "provider",
        "ingest_cut",
        "all_shields",
        "all_origins",
        "single_route",
        "random_cut",
        "tier_cut",
        "flap",
        "surge",
    ]

    def __init__(self, cluster, recorder, arguments, context, end_at) -> None:
        self.context = context
        self.cluster, self.recorder, self.arguments, self.end_at = cluster, recorder, arguments, end_at
        self.rng, self.busy, self.is_disk_lost = random.Random(arguments.seed), set(), False
        self.kinds = arguments.faults.split(",") if arguments.faults else self.KINDS

    async def run_faults(self) -> None:
        while get_time() < self.end_at - 3:
            await self.apply_fault(self.rng.choice(self.kinds))
            await asyncio.sleep(self.rng.choice([0.2, 1.5, 2.5, 4]) * (0.5 if self.arguments.profile == "dense" else 1))

    async def restart_nodes(self, nodes, kind, duration_s, fault) -> None:
        cluster, is_origin = self.cluster, nodes[0] in self.cluster.origins
        disk = (
            "own" if is_origin and (self.is_disk_lost or len(nodes) > 1) else self.rng.choice(["own", "empty", "old"])
        )
        self.is_disk_lost |= is_origin and disk != "own"
        backup = cluster.directory / "data" / f"{nodes[0]}.old"
        if disk == "old" and cluster.get_data_directory(nodes[0]).exists():
            await (
                await asyncio.create_subprocess_exec(
                    "cp", "-a", str(cluster.get_data_directory(nodes[0])), str(backup), stderr=subprocess.DEVNULL
                )
            ).wait()
            await asyncio.sleep(2)
        fault.update(start=get_time(), disk=disk)
        if kind == "terminate":
            cluster.signal_node(nodes[0], signal.SIGTERM)
            while cluster.processes[nodes[0]].poll() is None and get_time() < fault["start"] + 62:
                await asyncio.sleep(0.02)
        for node in nodes:
            cluster.kill_node(node, kind == "terminate")
        fault["applied"] = get_time()
        for node in nodes if disk != "own" else ():
            await asyncio.to_thread(cluster.wipe_disk, node)
        if backup.exists():
            backup.rename(cluster.get_data_directory(nodes[0]))
        await asyncio.sleep(duration_s)
        fault["released"] = get_time()
        for node in nodes:
            cluster.start_node(node)
        fault["end"] = get_time()
        if is_origin:
            fault["is_ready"] = await cluster.wait_until_ready(cluster.origins if disk != "own" else nodes, 60)
            self.is_disk_lost &= disk == "own" or not fault["is_ready"]
        else:
            await asyncio.sleep(0.3)
        fault["ready"] = get_time()

    async def send_rewind_surge(self, duration_s: float) -> None:
        """Requests uncached old segments on 400 connections, which may be shed. The edges must recover afterwards."""
        cluster, started_at, headers = (
            self.cluster,
            get_time(),
            {"Authorization": f"Bearer {self.cluster.tokens['admin']}"},
        )
        edges = self.rng.sample(cluster.edges, self.rng.choice([1, len(cluster.edges)]))
        state = await cluster.send_ingest("rare3", "GET", origin=self.rng.choice(cluster.origins), timeout_s=0.5)
        if not state.is_success or "surge" in self.busy:
            return
        self.busy.add("surge")
        state = json.loads(state.body)
        await asyncio.gather(
            *(
                send_once(cluster.ports[name] + 4, "/v1/cache/evict", method="POST", headers=headers, timeout_s=0.3)
                for name in edges + cluster.shields
            )
        )

        async def fetch_segments(number: int) -> None:
            player = Player(f"surge.{number}", self.context, self.recorder, random.Random(self.rng.random()), None)
            player.kind, player.edge = "surge", edges[number % len(edges)]
            while get_time() < started_at + duration_s:
                await player.fetch(
                    f"/live/rare3/{state['epoch']}/v0/s{state['tracks'][0]['next_msn'] - player.rng.randrange(20, 1000)}.m4s",
                    timeout_s=2,
                )
                await asyncio.sleep(0.5)
            player.clients[player.edge].close()

        await asyncio.gather(*map(fetch_segments, range(400)))
        self.recorder.write_record(
            "fault", fault="surge", nodes=cluster.edges, links=[], start=started_at, end=get_time() + 1
        )
        self.busy.remove("surge")

    async def apply_fault(self, kind: str) -> None:
        cluster, rng = self.cluster, self.rng
        if kind == "surge":
            return await self.send_rewind_surge(rng.choice([0.5, 1, 3]))
        node = rng.choice(rng.choice([cluster.origins, cluster.shields, cluster.shields, cluster.edges]))
        if node in cluster.origins and rng.random() < 0.5:
            node = next(
                iter(
                    [
                        name
                        for name in cluster.origins
                        if name not in self.busy and (await cluster.get_metrics(name)).get("origin_is_leader")
                    ]
                ),
                node,
            )
        duration_s = min(
            rng.choice([0.15, 0.5, 1, 2, 3, 5, 8, 8, 14] + [35] * (rng.random() < 0.4)),
            max(0.1, self.end_at - get_time()),
        )
        duration_s = min(duration_s, rng.choice([0.3, 1, 2, 3])) if self.arguments.profile == "dense" else duration_s
        node_links = [link for link in cluster.links if node in link]
        nodes, links = [], []
        if kind in ("kill", "terminate", "pause", "starve", "evict"):
            nodes = [
                node
                if kind != "evict" and (kind != "starve" or rng.random() < 0.4)
                else rng.choice(cluster.edges + cluster.shields * (kind == "evict"))
            ]
        elif kind in ("provider", "all_shields", "all_origins"):
            provider, duration_s = rng.choice("ab"), min(duration_s, 8)
            nodes = {
                "provider": [edge for edge in cluster.edges if cluster.providers[edge] == provider],
                "all_shields": cluster.shields,
                "all_origins": cluster.origins,
            }[kind]
        elif kind == "single_route":
            route = rng.sample(cluster.shields, rng.choice([1, 2, 2])) + [rng.choice(cluster.origins)]
            links = [
                link
                for link in cluster.links
                if link[0] in cluster.shields + cluster.edges
                and link not in itertools.pairwise(route)
                and not (link[0] in cluster.edges and link[1] == route[0])
                and link not in self.busy
            ]
        elif kind == "random_cut":
            links = [
                link
                for link in cluster.links
                if link not in self.busy
                and rng.random() < (0.6 if link[0] in cluster.shields + cluster.edges else 0.15)
            ]
        elif kind == "tier_cut":
            node = rng.choice(cluster.origins + cluster.shields)
            links = [
                link
                for link in cluster.links
                if node in link and link[1] in cluster.origins and (link[0] in cluster.origins or link[0] == node)
            ]
        elif kind == "ingest_cut":
            links = [("publisher", rng.choice(cluster.origins))]
        elif kind in ("isolate", "one_way", "throttle", "delay", "flap") and (kind == "isolate" or rng.random() < 0.6):
            links = [link for link in node_links if kind != "throttle" or link[0] == node]
        else:
            links = rng.sample(node_links, min(len(node_links), rng.choice([1, 1, 2, 3])))
        if self.busy & {*nodes, *links}:
            return
        self.busy |= {*nodes, *links}
        fault = {"fault": kind, "nodes": nodes, "links": links, "start": get_time(), "node": node}
        if kind in ("kill", "terminate", "provider", "all_shields", "all_origins"):
            await self.restart_nodes(nodes, kind, duration_s, fault)
        elif kind == "evict":
            await send_once(
                cluster.ports[nodes[0]] + 4,
                "/v1/cache/evict",
                method="POST",
                headers={"Authorization": f"Bearer {cluster.tokens['admin']}"},
            )
        elif kind in ("pause", "starve"):
            while get_time() < fault["start"] + duration_s:
                cluster.signal_node(nodes[0], signal.SIGSTOP)
                fault.setdefault("applied", get_time())
                await asyncio.sleep(duration_s if kind == "pause" else rng.uniform(0.03, 0.15))
                fault["released"] = get_time()
                cluster.signal_node(nodes[0], signal.SIGCONT)
                await asyncio.sleep(0.01 * (kind == "starve"))
        else:
            is_inbound = fault["is_inbound"] = rng.random() < 0.5
            value = fault["value"] = {
                "delay": rng.choice([0.02, 0.06, 0.12]),
                "throttle": rng.choice([100_000, 400_000, 1_000_000]),
            }.get(kind, rng.randrange(3))
            while kind == "flap" and get_time() < fault["start"] + duration_s:
                for is_silent in (True, False):
                    for link in links:
                        cluster.set_link(link, "is_silent", [is_silent] * 2)
                    await asyncio.sleep(rng.uniform(0.1, 0.6))
            is_refused = fault["is_refused"] = kind in ("single_route", "random_cut", "tier_cut") and rng.random() < 0.4
            for link in links if kind != "flap" else ():
                one_way = [(link[1] == node) == is_inbound, (link[0] == node) == is_inbound]
                cluster.set_link(
                    link,
                    *{
                        "one_way": ("is_silent", one_way),
                        "drop": ("drop", value),
                        "reset": ("reset", value),
                        "refuse": ("is_refusing", True),
                        "delay": ("delay_s", value),
                        "throttle": ("bytes_per_s", value),
                    }.get("refuse" if is_refused else kind, ("is_silent", [True, True])),
                )
            fault["applied"] = get_time()
            await asyncio.sleep(0 if kind in ("reset", "flap") else duration_s)
            fault["released"] = get_time()
            for link in links:
                for setting in (
                    ("is_silent", [False, False]),
                    ("is_refusing", False),
                    ("delay_s", cluster.get_base_delay_s(link)),
                    ("bytes_per_s", 0),
                    ("reset", None),
                ):
                    cluster.set_link(link, *setting)
        fault.setdefault("end", get_time())
        self.recorder.write_record("fault", **fault)
        self.busy -= {*nodes, *links}


async def audit_window(cluster, context, recorder) -> None:
    """Reads acknowledged parts through empty caches, with one origin lost."""
    from history_checker import read_records

    uploads = [
        record
        for kind, record in read_records(cluster.directory / "publisher-0.pickle")
        if kind == "ingest" and record["status"] in (200, 201)
    ]
    locations = {record["location"] for record in uploads if record["location"] and record["operation"] == "part"}
    batch_locations = sorted(
        {location for record in uploads if record["operation"] == "batch" for location in record["reply"]["locations"]}
    )
    locations = sorted(locations) + random.sample(batch_locations, 1500)
    await cluster.wait_until_ready(cluster.origins, 30)
    origin, fault = (
        random.choice(cluster.origins),
        {
            "fault": "all_shields",
            "nodes": cluster.shields + cluster.edges,
            "links": [],
            "start": get_time(),
            "disk": "empty",
        },
    )
    for name in [origin, *fault["nodes"]]:
        cluster.kill_node(name)
        cluster.wipe_disk(name)
    for name in fault["nodes"]:
        cluster.start_node(name)
    recorder.write_record("fault", end=get_time(), **fault)
    recorder.write_record(
        "fault", fault="kill", nodes=[origin], links=[], start=fault["start"], end=get_time() + 100, disk="empty"
    )
    await asyncio.sleep(2.5)
    deadline = get_time() + 25

    async def read_locations(number: int) -> None:
        player = Player(f"audit.{number}", context, recorder, random.Random(number), None)
        while locations and get_time() < deadline:
            location = locations.pop()
            for attempt in range(4):
                if (await player.fetch(location, audit_attempt=attempt)).status in (200, 404):
                    break
                await asyncio.sleep(1)

    await asyncio.gather(*map(read_locations, range(48)))


async def run_load(cluster, arguments) -> None:
    await cluster.start()
    recorder, end_at = Recorder(cluster.directory / "control-0.pickle"), get_time() + arguments.duration
    lag_task = asyncio.create_task(recorder.record_lag("control"))
    context = {
        "directory": str(cluster.directory),
        "seed": arguments.seed,
        "end_at": end_at,
        "tokens": cluster.tokens,
        "ingest_ports": cluster.ingest_ports,
        "edge_ports": {edge: cluster.ports[edge] for edge in cluster.edges},
        "viewers": arguments.viewers // 2,
        "arguments": vars(arguments),
    }
    configure_streams(context["arguments"])
    recorder.write_record(
        "run",
        start=get_time(),
        end=end_at,
        origins=cluster.origins,
        shields=cluster.shields,
        edges=cluster.edges,
        regions=cluster.regions,
        providers=cluster.providers,
        streams={spec.name: vars(spec) for spec in STREAMS},
        arguments=vars(arguments),
        wall_offset=time.time() - get_time(),
    )
    spawn = multiprocessing.get_context("spawn")
    processes = [
        spawn.Process(target=run_clients, args=(role, index, context), daemon=True)
        for role, index in [("publisher", 0), ("player", 0), ("player", 1)]
    ]
    for process in processes:
        process.start()
    await asyncio.sleep(7)
    injector = FaultInjector(cluster, recorder, arguments, context, end_at - 5)
    await asyncio.gather(
        *(injector.run_faults() for _ in range({"calm": 0, "single": 1, "overlap": 3, "dense": 4}[arguments.profile]))
    )
    while any(process.is_alive() for process in processes) and get_time() < end_at + 30:
        await asyncio.sleep(0.2)
    recorder.write_record(
        "tap", time=get_time(), byte_counts={link: counts[1] for link, counts in cluster.count_link_bytes().items()}
    )
    await audit_window(cluster, context, recorder)
    lag_task.cancel()
    cluster.close()
    for at_time, name, status in cluster.crashes:
        recorder.write_record("crash", time=at_time, node=name, status=status)
    recorder.file.close()
    if any(exit_codes := [process.exitcode for process in processes]):
        raise RuntimeError(f"a client ended with an exception, so the load was incomplete: exit_codes={exit_codes}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=90)
    parser.add_argument("--profile", choices=["calm", "single", "overlap", "dense"], default="overlap")
    parser.add_argument("--faults", help=f"a comma-separated subset of {sorted(set(FaultInjector.KINDS))}")
    parser.add_argument("--regions", type=int, choices=[1, 2], default=1)
    parser.add_argument(
        "--small-caches", action="store_true", help="16 MiB of memory and disk for each shield and edge"
    )
    parser.add_argument("--viewers", type=int, default=90)
    parser.add_argument("--extra-streams", type=int, default=0, help="further streams with few viewers")
    parser.add_argument("--size-scale", type=float, default=1.0, help="a factor for the size of live parts")
    parser.add_argument(
        "--repeated-bodies", type=float, default=0.0, help="the share of parts whose bytes equal those of other parts"
    )
    parser.add_argument("--output")
    arguments = parser.parse_args()
    directory = Path(arguments.output or tempfile.mkdtemp(prefix="livetier-history-")).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    settings = (
        "[origin]\nsnapshot_log_bytes = 262144\n" + "[shield]\ndisk_mib = 16\ncache_mib = 16\n" * arguments.small_caches
    )
    settings += "[edge]\nthreads = 2\n" + "cache_mib = 16\n" * arguments.small_caches
    cluster = Cluster(2 + arguments.regions, 4, settings, arguments.regions, directory=directory)
    try:
        asyncio.run(run_load(cluster, arguments))
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    finally:
        cluster.close()
    from history_checker import check_directory

    violation_count = check_directory(directory)
    if not arguments.output:
        shutil.rmtree(directory)
    sys.exit(1 if violation_count else 0)


if __name__ == "__main__":
    main()
