"""Publishers of the ingest API, viewers of any stream, and a checker of everything that they sent and received.

The checker judges only what a busy machine cannot excuse. The conformance suite checks the time limits.
"""

import asyncio
import bisect
import collections
import itertools
import json
import random
import re
import socket
import time
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime

from blackbox.client import Http1Client, Http2Client, Response
from blackbox.playlist import decode_text, parse_media_playlist, parse_multivariant
from blackbox.record import compute_digest

from .broadcast_history import build_splice_insert, list_date_ranges, list_keys
from .environment import HOST

PART_DURATION_US, PARTS_PER_SEGMENT = 333_333, 6
SEGMENT_DURATION_S = PART_DURATION_US * PARTS_PER_SEGMENT / 1e6
MAX_STALENESS_S = 1.2  # See "Media playlists" in docs/playback-api.md.


def format_date(date: float) -> str:
    return datetime.fromtimestamp(date, UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class OriginClient:
    """Repeats each request on the next origin until one of them gives a definite answer."""

    def __init__(self, cluster) -> None:
        self.cluster, self.revision = cluster, 0
        self.clients = [Http1Client(cluster.get_http_url(name), "") for name in cluster.origins]

    async def send_request(self, method: str, path: str, body=b"", scope="ingest") -> Response:
        for attempt in itertools.count():
            headers = {"authorization": f"Bearer {self.cluster.tokens[scope]}", "livetier-revision": str(self.revision)}
            response = await self.clients[0].send_request(method, f"/v1/streams/{path}", headers, body, 1 + attempt % 5)
            self.revision = max(self.revision, int(response.headers.get("livetier-revision", 0)))
            if response.complete and response.status not in (408, 503):
                return response
            self.clients.append(self.clients.pop(0))
            await asyncio.sleep(0.1)


@dataclass(eq=False)
class ApiStream:
    """Every fourth part has the same bytes in all streams of one size, so expiry must keep a shared copy."""

    cluster: object
    name: str
    part_bytes: int
    history_segment_count: int = 0
    window_s: int = 7200
    first_date: float = 0.0
    locations: dict = field(default_factory=lambda: {"v0": [], "a0": []})
    acknowledgement_times: dict = field(default_factory=lambda: {"v0": [], "a0": []})
    events: dict = field(default_factory=dict)  # The start date and the acknowledgement time of each identifier
    findings: list = field(default_factory=list)

    def build_body(self, track: str, index: int) -> bytes:
        generator = random.Random(f"{self.name * bool(index % 4)} {track} {index}")
        is_small = track == "a0" or index < self.history_segment_count * PARTS_PER_SEGMENT
        return generator.randbytes(round((300 if is_small else self.part_bytes) * generator.uniform(0.2, 1.8)))

    def format_position(self, index: int) -> str:
        msn, part = divmod(index, PARTS_PER_SEGMENT)
        query = f"duration_us={PART_DURATION_US}&independent={part == 0}&last={part == PARTS_PER_SEGMENT - 1}".lower()
        return f"{msn}/{part}?{query}" + f"&date={format_date(self.first_date)}" * (index == 0)

    async def send_parts(self, client: OriginClient, end_index: int) -> None:
        async def send_track(track: str) -> None:
            indexes, path = range(len(self.locations[track]), end_index), f"{self.name}/tracks/{track}/parts"
            parts = [(self.format_position(index), self.build_body(track, index)) for index in indexes]
            if len(parts) == 1:
                response = await client.send_request("PUT", f"{path}/{parts[0][0]}", parts[0][1])
            else:
                batch = b"".join(f"{position} {len(body)}\n".encode() + body for position, body in parts)
                response = await client.send_request("POST", path, batch)
            if not response.succeeded:
                raise RuntimeError(f"the upload failed: {response}")
            locations = [response.headers["location"]] if len(parts) == 1 else json.loads(response.body)["locations"]
            self.locations[track] += locations
            self.acknowledgement_times[track] += [response.ended] * len(parts)

        await asyncio.gather(*map(send_track, self.locations))

    async def create_stream(self, client: OriginClient) -> None:
        tracks = [
            {"name": "v0", "kind": "video", "bandwidth": 24 * self.part_bytes, "codecs": "avc1.64001e"},
            {"name": "a0", "kind": "audio", "bandwidth": 8000, "codecs": "mp4a.40.2"},
        ]
        definition = {"target_duration_s": 2, "part_target_s": 0.334, "window_s": self.window_s, "tracks": tracks}
        await client.send_request("PUT", self.name, json.dumps(definition).encode())
        for track in self.locations:
            await client.send_request("PUT", f"{self.name}/tracks/{track}/init", f"{self.name} {track}".encode())
        self.first_date = round(time.time() - self.history_segment_count * SEGMENT_DURATION_S)
        for end_msn in sorted({*range(40, self.history_segment_count, 40), self.history_segment_count} - {0}):
            await self.send_parts(client, end_msn * PARTS_PER_SEGMENT)

    async def publish_stream(self, end_time: float, has_events: bool) -> None:
        client, start_time, start_index = OriginClient(self.cluster), time.time(), len(self.locations["v0"])
        while time.time() < end_time:
            next_index = len(self.locations["v0"])
            await asyncio.sleep(start_time + (next_index - start_index) * PART_DURATION_US / 1e6 - time.time())
            due_index = start_index + int((time.time() - start_time) * 1e6 / PART_DURATION_US)
            await self.send_parts(client, min(max(due_index, next_index), next_index + 11) + 1)
            if has_events and next_index % 30 == 7:
                date = format_date(self.first_date + round(next_index / 3) + 6)
                section = f"0x{build_splice_insert(next_index).hex()}"
                event = {"id": f"event-{next_index}", "start_date": date, "scte35": section}
                response = await client.send_request("POST", f"{self.name}/events", json.dumps(event).encode())
                if response.succeeded:
                    self.events[event["id"]] = (date, len(self.locations["v0"]))
                else:
                    self.findings.append(("P1c", f"an event was refused: {response}"))

    def list_media(self) -> dict[str, tuple]:
        """Returns the track and the part indexes of each acknowledged part's path."""
        return {
            path: (self, track, range(index, index + 1))
            for track, paths in self.locations.items()
            for index, path in enumerate(paths)
        }


@dataclass
class Exchange:
    """One request of a viewer. `session` identifies a sequence of reloads of one playlist."""

    kind: str  # "entry", "playlist", "listed", "hint" or "audit"
    stream: str
    path: str
    response: Response
    length: int = 0
    digest: str = ""
    text: str = ""
    offset: int = 0
    session: int = 0
    awaited: tuple | None = None
    clip: tuple | None = None  # The requested start and end dates


class StallingReader:
    def __init__(self, reader: asyncio.StreamReader, generator: random.Random) -> None:
        self.reader, self.generator, self.at_eof = reader, generator, reader.at_eof

    async def read(self, _: int) -> bytes:
        if self.generator.random() < 0.04:
            await asyncio.sleep(self.generator.choice([0.05, 0.3, 1, 4]))
        return await self.reader.read(self.generator.choice([1500, 16384, 65536]))


def add_stalls(client, generator: random.Random):
    """Makes `client` read irregularly through a small receive buffer, so that the edge's writes block."""

    async def open_socket():
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, generator.choice([4096, 65536]))
        connection.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_connect(connection, (HOST, client.url.port))
        except BaseException:
            connection.close()
            raise
        reader, writer = await asyncio.open_connection(
            sock=connection, ssl=client.tls, server_hostname=client.tls and client.url.hostname, limit=2048
        )
        if client.tls:
            writer.transport.set_read_buffer_limits(32768)
        return StallingReader(reader, generator), writer

    client._open_socket = open_socket
    client.stream_window_bytes = generator.choice([9000, 65535, 1 << 24])
    return client


class Audience:
    def __init__(self, cluster) -> None:
        self.cluster, self.exchanges, self.sessions, self.tasks = cluster, [], itertools.count(1), set()

    def connect_edge(self, name: str, protocol: str):
        url = self.cluster.get_http_url(name) if protocol == "http1" else self.cluster.get_https_url(name)
        return (Http2Client if protocol == "http2" else Http1Client)(
            url, str(self.cluster.directory / "cluster/ca.pem")
        )

    async def fetch_file(self, client, kind: str, stream: str, path: str, timeout_s=8.0, **fields) -> Exchange:
        headers = {"range": f"bytes={fields['offset']}-"} if fields.get("offset") else {"accept-encoding": "gzip"}
        response = await client.send_request("GET", path, headers, None, timeout_s)
        if response.status == 307:
            return Exchange(kind, stream, path, response)
        exchange = Exchange(kind, stream, path, response, len(response.body), compute_digest(response.body), **fields)
        if response.succeeded and (".m3u8" in path or "content-encoding" in response.headers):
            exchange.text = decode_text(response)
        del response.body[160:]
        self.exchanges.append(exchange)
        return exchange

    async def run_viewer(self, generator: random.Random, streams: list[str], has_stalls=False) -> None:
        """Selects streams with a Zipf distribution, and plays each for some seconds across the running edges."""
        while True:
            protocol, clients = generator.choice(["http1", "http2", "https1"]), {}

            def select_client():
                name = generator.choice(self.cluster.list_running_edges())
                if name not in clients:
                    client = self.connect_edge(name, protocol)
                    clients[name] = add_stalls(client, generator) if has_stalls else client
                return clients[name]

            (stream,) = generator.choices(streams, [1 / (rank + 1) for rank in range(len(streams))])
            downloads = set()
            try:
                await self.play_stream(generator, stream, select_client, downloads, has_stalls)
                await asyncio.gather(asyncio.sleep(0.3), *downloads)
            finally:
                for client in clients.values():
                    client.close()

    async def run_prober(self, generator: random.Random, streams: list[ApiStream]) -> None:
        """Sends single requests for any of `streams`, so most reach an edge that has not loaded that stream."""
        while True:
            await asyncio.sleep(generator.uniform(0, 0.6))
            stream, track = generator.choice(streams), generator.choice(["v0", "a0"])
            if not (paths := stream.locations[track]):
                continue
            client = self.connect_edge(generator.choice(self.cluster.list_running_edges()), "http1")
            if generator.random() < 0.5:
                await self.fetch_file(
                    client, "listed", stream.name, generator.choice([paths[-1], generator.choice(paths)])
                )
            else:
                awaited = generator.choice([None, divmod(len(paths), PARTS_PER_SEGMENT)])
                path = (
                    paths[-1].rpartition("/")[0]
                    + "/dvr.m3u8"
                    + ("?_HLS_msn={}&_HLS_part={}".format(*awaited) if awaited else "")
                )
                await self.fetch_file(
                    client, "playlist", stream.name, path, session=next(self.sessions), awaited=awaited
                )
            client.close()

    async def recreate_stream(self, generator: random.Random, name: str) -> None:
        """Creates, ends and deletes one name repeatedly. After each reply, an edge must show that state or refuse."""
        origin = OriginClient(self.cluster)

        async def require_state(path: str, status: int, text: str) -> None:
            for edge in generator.sample(self.cluster.list_running_edges(), generator.randint(1, 2)):
                client = self.connect_edge(edge, "http1")
                response = await client.send_request("GET", path, timeout_s=3)
                client.close()
                self.cluster.counts["lifecycle"] += response.complete and response.status != 503
                is_expected = response.status == status and text.encode() in response.body
                if response.complete and response.status != 503 and not is_expected:
                    self.cluster.add_violation("lifecycle", f"{response.sent:.2f} expected {status} {text}: {response}")

        while True:
            stream = ApiStream(self.cluster, name, 3000, 2)
            await stream.create_stream(origin)
            directory = stream.locations["v0"][0].rpartition("/")[0]
            await require_state(f"/live/{name}/master.m3u8", 200, directory.split("/")[3])
            await asyncio.sleep(generator.choice([0, 1, 5, 35]))
            await stream.send_parts(origin, 15)
            await require_state(f"{directory}/dvr.m3u8", 200, stream.locations["v0"][-1].rpartition("/")[2] + '"\n')
            await origin.send_request("POST", f"{name}/end?force=true")
            await require_state(f"{directory}/dvr.m3u8", 200, "#EXT-X-ENDLIST")
            await origin.send_request("DELETE", name, scope="admin")
            if generator.random() < 0.5:
                await require_state(f"/live/{name}/master.m3u8", 404, "")

    async def play_stream(self, generator, stream: str, select_client, downloads: set, has_stalls: bool) -> None:
        start = round(time.time() - generator.uniform(12, 60), 3)
        clip = generator.choice([None, None, None, (start, None), (start, round(start + 5, 3))])
        query = f"?start={clip[0]}" + f"&end={clip[1]}" * bool(clip[1]) if clip else ""
        path = f"/live/{stream}/{generator.choice(['master', 'master', 'dvr'])}.m3u8{query}"
        entry = await self.fetch_file(select_client(), "entry", stream, path, clip=clip)
        variants, renditions = parse_multivariant(path, entry.text)
        if not variants:
            return
        path = generator.choice(variants + renditions * (not has_stalls))["URI"]
        session, awaited, requested = next(self.sessions), None, set()
        client, end_time = select_client(), time.time() + generator.uniform(3, 15)

        def start_download(kind: str, media_path: str, client) -> None:
            if media_path not in requested and sum(not task.done() for task in downloads) < 8:
                requested.add(media_path)
                offset = generator.randrange(20) * (generator.random() < 0.1) * ("/i" not in media_path)
                timeout_s = generator.choice([0.05, 0.5, *[20] * 12])
                download = self.fetch_file(client, kind, stream, media_path, timeout_s, offset=offset)
                downloads.add(asyncio.create_task(download))

        while time.time() < end_time:
            client = select_client() if generator.random() < 0.3 else client
            awaited = awaited if generator.random() < 0.85 else None
            query = "_HLS_msn={}&_HLS_part={}".format(*awaited) if awaited else ""
            query += "&_HLS_skip=YES" * bool(awaited and generator.random() < 0.7)
            url = path + ("&" if "?" in path else "?") * bool(query) + query
            reload = await self.fetch_file(client, "playlist", stream, url, session=session, awaited=awaited, clip=clip)
            if not reload.text:
                client = select_client()
                await asyncio.sleep(0.3)
                continue
            playlist = parse_media_playlist(path, reload.text)
            segments = [segment for segment in playlist.segments if segment.path and not segment.gap]
            for part in (part for part in playlist.parts[-2:] if not part.gap):
                start_download("listed", part.path, generator.choice([client, select_client()]))
            if segments and generator.random() < (0.6 if has_stalls else 0.2):
                segment = generator.choice(generator.choice([segments, segments[-20:]]))
                start_download("listed", segment.path, client)
                if segment.init_path:
                    start_download("listed", segment.init_path, client)
            if playlist.ended:
                return
            if playlist.hint_path and generator.random() < 0.5:
                start_download("hint", playlist.hint_path, client)
            msn, part = playlist.last_position
            awaited = None if msn < 0 else (msn + 1, 0) if playlist.segments[-1].path else (msn, part + 1)
            if awaited and generator.random() < (0.3 if has_stalls else 0.05):  # A growing segment, as with DASH
                start_download("hint", re.sub(r"p\d+(?=\.\w+$)", f"s{awaited[0]}", playlist.hint_path), client)


class HistoryChecker:
    """`final_bodies` has the body of each media path of a gateway's stream, as read through empty caches."""

    def __init__(self, exchanges: list[Exchange], api_streams: list[ApiStream], final_bodies: dict) -> None:
        self.exchanges, self.final_bodies = exchanges, final_bodies
        self.api_streams = {stream.name: stream for stream in api_streams}
        self.media = {path: value for stream in api_streams for path, value in stream.list_media().items()}
        self.findings, self.values, self.positions, self.counts = [], {}, {}, collections.Counter()
        self.listed_paths, self.entry_times = set(), {}

    def require(self, predicate: str, condition, exchange: Exchange, message: str) -> None:
        self.counts[predicate] += 1
        if not condition:
            self.findings.append((predicate, f"{exchange.response.sent:.2f} {message}: {exchange.response}"))

    def require_constant(self, key: tuple, value, exchange: Exchange) -> None:
        first = self.values.setdefault(key, value)
        is_equal = abs(first - value) < 0.0035 if isinstance(value, float) else first == value
        self.require("P2b", is_equal, exchange, f"{key} changed from {first} to {value}")

    def check_history(self) -> list[tuple[str, str]]:
        for exchange in self.exchanges:
            if exchange.kind == "playlist" and exchange.text:
                self.check_playlist(exchange)
            match = re.search(r"/(\w+)/[^/]*s(\d+)\.m4s$", exchange.path)
            if match and exchange.stream in self.api_streams:
                first = int(match[2]) * PARTS_PER_SEGMENT
                indexes = range(first, first + PARTS_PER_SEGMENT)
                self.media[exchange.path] = (self.api_streams[exchange.stream], match[1], indexes)
        for exchange in self.exchanges:
            self.check_status(exchange)
            if exchange.kind not in ("entry", "playlist") and exchange.response.status in (200, 206):
                self.check_bytes(exchange)
        return self.findings

    def check_status(self, exchange: Exchange) -> None:
        response, stream = exchange.response, self.api_streams.get(exchange.stream)
        self.counts[f"{exchange.kind} {response.status}{'' if response.complete else ' incomplete'}"] += 1
        is_allowed = response.status in (0, 200, 206) or (response.status == 503 and "retry-after" in response.headers)
        if exchange.kind == "entry" and not exchange.clip and response.succeeded:
            self.entry_times.setdefault(exchange.stream, response.ended)
        if response.status == 404 and exchange.kind == "entry":
            has_existed = stream or self.entry_times.get(exchange.stream, response.sent) < response.sent
            is_allowed = not has_existed or (exchange.clip and b"window" in response.body)
        elif response.status == 404 and exchange.kind != "playlist":
            is_cancelled = exchange.kind == "hint" and exchange.path not in self.listed_paths
            is_allowed = is_cancelled or self.is_expired(exchange)
        elif response.status == 416:
            is_allowed = exchange.offset >= len(self.get_body(exchange.path) or b"")
        self.require("P2d", is_allowed, exchange, f"unexpected status for a request of kind={exchange.kind}")

    def is_expired(self, exchange: Exchange) -> bool:
        if exchange.path not in self.media:
            return False
        stream, track, indexes = self.media[exchange.path]
        newest_index = bisect.bisect(stream.acknowledgement_times[track], exchange.response.ended)
        acknowledged = stream.acknowledgement_times[track][indexes[0] :][:1] or [exchange.response.ended]
        age_s = max((newest_index - indexes[-1]) * PART_DURATION_US / 1e6, exchange.response.ended - acknowledged[0])
        return age_s > stream.window_s

    def get_body(self, path: str) -> bytes | None:
        if path in self.media:
            stream, track, indexes = self.media[path]
            return b"".join(stream.build_body(track, index) for index in indexes)
        return self.final_bodies.get(path)

    def check_bytes(self, exchange: Exchange) -> None:
        body, response = self.get_body(exchange.path), exchange.response
        if body is None:
            self.require("P1a", not response.complete, exchange, "the path was served, and has no published body")
        elif exchange.text:
            self.require("P1a", exchange.text.encode() == body, exchange, "wrong text")
        else:
            body = body[exchange.offset * (response.status == 206) :]
            self.require("P1a", compute_digest(body[: exchange.length]) == exchange.digest, exchange, "wrong bytes")
            self.require("P1b", not response.complete or exchange.length == len(body), exchange, "wrong length")

    def check_playlist(self, exchange: Exchange) -> None:
        path = exchange.path.partition("?")[0]
        directory, playlist = path.rpartition("/")[0], parse_media_playlist(path, exchange.text)
        keys, is_delta = list_keys(exchange.text), "SKIP" in playlist.tags
        for segment in playlist.segments[:3] + playlist.segments[3:][-40:]:
            key = (directory, segment.msn)
            self.require_constant((*key, "init"), segment.init_path, exchange) if segment.init_path else None
            if not is_delta:
                self.require_constant((*key, "discontinuity"), segment.discontinuity_count, exchange)
            if segment.date is not None:
                self.require_constant((*key, "date"), segment.date, exchange)
            if segment.path:
                self.listed_paths.update([segment.path] * (not segment.gap))
                self.require_constant(key, (segment.path, segment.duration_s, segment.gap, keys[segment.msn]), exchange)
            for part in segment.parts:
                self.require_constant((directory, part.position), part, exchange)
                self.listed_paths.update([part.path] * (not part.gap))
        for identifier, attributes in list_date_ranges(exchange.text).items():
            self.require_constant((exchange.stream, identifier), attributes, exchange)
        msn, part = playlist.last_position
        end = (msn + 1, 0) if playlist.segments and playlist.segments[-1].path else (msn, part + 1)
        previous_end = self.positions.get(exchange.session, end)
        self.require("P2c", end >= previous_end, exchange, f"the playlist ends at {end}, after {previous_end}")
        self.positions[exchange.session] = end
        if exchange.awaited and not playlist.ended:
            self.require("P2c", end > exchange.awaited, exchange, f"the playlist ends at {end}")
            first_msn = playlist.segments[0].msn if playlist.segments else msn
            self.require("P2a", first_msn <= exchange.awaited[0], exchange, f"the playlist starts at {first_msn}")
        if stream := self.api_streams.get(exchange.stream):
            self.check_api_playlist(stream, directory.rpartition("/")[2], playlist, end, exchange)

    def check_api_playlist(self, stream: ApiStream, track: str, playlist, end: tuple, exchange: Exchange) -> None:
        locations, response = stream.locations[track], exchange.response
        for segment in (segment for segment in playlist.segments[:3] + playlist.segments[-40:] if segment.path):
            self.require("P2b", segment.path.endswith(f"s{segment.msn}.m4s"), exchange, f"{segment} has another URI")
            self.final_bodies.setdefault(segment.init_path, f"{stream.name} {track}".encode())
        self.require("P2a", not any(segment.gap for segment in playlist.segments), exchange, "a gap was declared")
        for part in playlist.parts:
            index = part.position[0] * PARTS_PER_SEGMENT + part.position[1]
            self.require("P3a", locations[index : index + 1] == [part.path], exchange, f"{part} was not acknowledged")
        if not playlist.segments:
            return
        end_index, first = end[0] * PARTS_PER_SEGMENT + end[1], playlist.segments[0]
        error_s = 0 if first.date is None else first.date - stream.first_date - first.msn * SEGMENT_DURATION_S
        self.require("P2b", abs(error_s) < 0.002, exchange, f"the date of msn={first.msn} is off by {error_s} s")
        if exchange.clip and "SKIP" not in playlist.tags and stream.window_s > 600:
            offset_s = float(playlist.tags["START"].removeprefix("TIME-OFFSET="))
            skipped_count = int(offset_s // SEGMENT_DURATION_S)
            self.require("clip", skipped_count <= 5 * (not playlist.ended), exchange, f"the offset is {offset_s} s")
            start_s = max(exchange.clip[0] - stream.first_date, 0) - (first.msn + skipped_count) * SEGMENT_DURATION_S
            self.require("clip", -0.002 <= start_s < 2.002, exchange, f"start is {start_s:.3f} s into the playlist")
        if playlist.ended:
            excess_s = stream.first_date + end_index * PART_DURATION_US / 1e6 - ((exchange.clip or (0, 0))[1] or 0)
            self.require("clip", -0.102 <= excess_s < 2.002, exchange, f"the clip exceeds end by {excess_s:.3f} s")
            return
        sent = response.sent - MAX_STALENESS_S * bool(exchange.awaited)
        count = bisect.bisect(stream.acknowledgement_times[track], sent)
        self.require("P3b", end_index >= count, exchange, f"{end_index} parts are listed of {count}")
        ranges = list_date_ranges(exchange.text)
        for identifier, (date, next_index) in stream.events.items():
            if next_index < end_index and datetime.fromisoformat(date).timestamp() >= (first.date or 1e12):
                listed = ranges.get(identifier, {}).get("START-DATE")
                is_equal = listed and datetime.fromisoformat(listed) == datetime.fromisoformat(date)
                self.require("event", is_equal, exchange, f"{identifier} of {date} is listed at {listed}")


def list_undetected_mutations(exchanges: list[Exchange], api_streams: list[ApiStream], final_bodies: dict) -> list[str]:
    """Shows that the checker can fail: each mutation of a real exchange must break its predicate."""
    names = {stream.name for stream in api_streams if stream.window_s > 600}
    exchanges = [item for item in exchanges if item.stream in names and item.response.succeeded]
    part = next(item for item in exchanges if item.kind == "listed" and "/p" in item.path and not item.offset)
    reloads = [item for item in exchanges if item.kind == "playlist" and not item.clip and "SKIP:" not in item.text]
    pairs = itertools.combinations(reloads, 2)
    old, new = next(pair for pair in pairs if pair[0].session == pair[1].session and pair[0].text != pair[1].text)
    prefix = HistoryChecker([], api_streams, {}).get_body(part.path)[:10]
    mutants = {
        "P1a": replace(part, digest=compute_digest(b"other")),
        "P1b": replace(part, length=10, digest=compute_digest(prefix)),
        "P2b": replace(new, text=new.text.replace("DATE-TIME:2", "DATE-TIME:3")),
        "P2c": replace(new, text=old.text),
        "P2d": replace(part, response=replace(part.response, status=404)),
        "P3a": replace(new, text=new.text.replace('.m4s"', '0.m4s"')),
        "P3b": replace(old, response=replace(old.response, sent=time.time())),
    }

    def count_findings(predicate: str, *added: Exchange) -> int:
        findings = HistoryChecker([old, part, new, *added], api_streams, dict(final_bodies)).check_history()
        return sum(kind == predicate for kind, _ in findings)

    return [name for name, mutant in mutants.items() if count_findings(name, mutant) <= count_findings(name)]
