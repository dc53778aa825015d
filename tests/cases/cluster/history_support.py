"""Cluster, fault proxies, HTTP clients and parsers for the history load script, checker and reproductions.

Environment variables: LIVETIER (path of the binary), AUDIT_BASE_PORT (first of at most 200 loopback ports).
`uvloop` is used if it is installed. HTTP/2 clients need the `h2` package.
"""

from __future__ import annotations

import asyncio
import collections
import gzip
import json
import multiprocessing
import os
import random
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from preconditions import add_precondition

try:
    import uvloop

    asyncio.set_event_loop_policy(uvloop.EventLoopPolicy())
except ImportError:
    pass
try:
    import h2.config
    import h2.connection
    import h2.events
    import h2.exceptions
except ImportError:
    h2 = None

BINARY = os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))
BASE_PORT = int(os.environ.get("AUDIT_BASE_PORT", "11000"))
HOST = "127.0.0.1"
BYTE_POOL = random.Random(1).randbytes(4 << 20)
get_time = time.monotonic
START_TIME = get_time()


def log_event(message: str) -> None:
    print(f"{get_time() - START_TIME:7.2f} {message}", flush=True)


def create_body(body_id: int, length: int) -> bytes:
    """Returns `length` bytes that differ for each `body_id`."""
    offset = body_id * 7919 % (len(BYTE_POOL) - length)
    return (body_id.to_bytes(8, "big") + BYTE_POOL[offset : offset + length])[:length]


class ProxyLink:
    """The state of one proxied link. Index 0 is the direction from the client, and 1 from the server."""

    def __init__(self, target_port: int) -> None:
        self.target_port, self.is_refusing = target_port, False
        self.is_silent, self.delay_s, self.bytes_per_s = [False, False], 0.0, 0
        self.free_at, self.byte_counts = [0.0, 0.0], [0, 0]
        self.clients: list[ProxyEnd] = []


class ProxyEnd(asyncio.Protocol):
    """One socket of a proxied connection. A silent direction retains its bytes, as TCP retransmission does."""

    def __init__(self, link: ProxyLink, direction: int, peer: ProxyEnd | None = None) -> None:
        self.link, self.direction, self.peer = link, direction, peer
        self.transport = self.timer = None
        self.queue: collections.deque = collections.deque()
        self.queued_bytes, self.is_dropped, self.is_paused, self.is_write_blocked, self.is_connecting = (
            0,
            False,
            False,
            False,
            False,
        )

    def connection_made(self, transport) -> None:
        self.transport = transport
        if self.direction == 0:
            self.link.clients.append(self)
            self.flush_queue()

    async def connect_server(self) -> None:
        try:
            _, self.peer = await asyncio.get_running_loop().create_connection(
                lambda: ProxyEnd(self.link, 1, self), HOST, self.link.target_port
            )
            self.flush_queue()
        except OSError:
            self.abort_connection()

    def data_received(self, data: bytes) -> None:
        link, due_at = self.link, 0.0
        link.byte_counts[self.direction] += len(data)
        if link.bytes_per_s and self.direction:
            for offset in range(0, len(data), 1400):
                chunk = data[offset : offset + 1400]
                link.free_at[1] = max(link.free_at[1], get_time()) + len(chunk) / link.bytes_per_s
                self.queue.append((link.free_at[1] + link.delay_s, chunk))
        else:
            self.queue.append((get_time() + link.delay_s if link.delay_s else due_at, data))
        self.queued_bytes += len(data)
        self.flush_queue()

    def connection_lost(self, error) -> None:
        self.queue.append((get_time() + self.link.delay_s, None))
        self.flush_queue()

    def pause_writing(self) -> None:
        self.is_write_blocked = True

    def resume_writing(self) -> None:
        self.is_write_blocked = False
        self.peer.flush_queue()

    def abort_connection(self) -> None:
        for end in (self, self.peer):
            if end and end.transport:
                end.queue.clear()
                end.transport.abort()
        if self in self.link.clients:
            self.link.clients.remove(self)

    def handle_timer(self) -> None:
        self.timer = None
        self.flush_queue()

    def flush_queue(self) -> None:
        if self.link.is_refusing and self.direction == 0 and self in self.link.clients:
            return self.abort_connection()
        if self.peer is None and not self.is_connecting and not any(self.link.is_silent):
            self.is_connecting = asyncio.ensure_future(self.connect_server())
        while (
            self.queue
            and self.peer
            and not (self.is_dropped or self.link.is_silent[self.direction] or self.peer.is_write_blocked)
        ):
            due_at, data = self.queue[0]
            if due_at and due_at > get_time() + 0.001:
                self.timer = self.timer or asyncio.get_running_loop().call_later(due_at - get_time(), self.handle_timer)
                break
            self.queue.popleft()
            if data is None:
                self.peer.transport.close()
                client = self.peer if self.direction else self
                if client in self.link.clients:
                    self.link.clients.remove(client)
            else:
                self.queued_bytes -= len(data)
                if not self.peer.transport.is_closing():
                    self.peer.transport.write(data)
        should_pause = self.queued_bytes > 512 << 10
        if should_pause != self.is_paused and not self.transport.is_closing():
            self.is_paused = should_pause
            (self.transport.pause_reading if should_pause else self.transport.resume_reading)()


def run_proxies(port_pairs, pipe) -> None:
    """Forwards each (listen_port, target_port), and applies (link index, operation, value) commands from `pipe`."""

    async def serve_links() -> None:
        loop, links, parent_pid = (
            asyncio.get_running_loop(),
            [ProxyLink(target) for _, target in port_pairs],
            os.getppid(),
        )

        def apply_command() -> None:
            try:
                index, operation, value = pipe.recv()
            except EOFError:
                os._exit(0)
            if operation == "count_bytes":
                return pipe.send([link.byte_counts for link in links])
            link = links[index]
            if operation == "drop":
                for client in [client for client in link.clients if client.peer][value : value + 1]:
                    client.is_dropped = client.peer.is_dropped = True
            elif operation == "reset":
                for client in (
                    [client for client in link.clients if client.is_dropped]
                    if value is None
                    else link.clients[value : value + 1]
                ):
                    client.abort_connection()
            else:
                setattr(link, operation, value)
            for client in list(link.clients):
                client.flush_queue()
                if client.peer:
                    client.peer.flush_queue()
            pipe.send("applied")

        for link, (port, _) in zip(links, port_pairs):
            await loop.create_server(lambda link=link: ProxyEnd(link, 0), HOST, port, backlog=1024)
        loop.add_reader(pipe.fileno(), apply_command)
        pipe.send("ready")
        while os.getppid() == parent_pid:
            await asyncio.sleep(0.5)

    asyncio.run(serve_links())


@dataclass
class Response:
    sent_at: float
    status: int = 0  # 0 means that no response head arrived.
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    is_complete: bool = False
    first_byte_at: float = 0.0  # The time of the head.
    finished_at: float = 0.0
    error: str = ""
    is_new_connection: bool = False

    @property
    def is_success(self) -> bool:
        return self.is_complete and self.status // 100 == 2

    def get_text(self) -> str:
        return (gzip.decompress(self.body) if self.headers.get("content-encoding") == "gzip" else self.body).decode(
            errors="replace"
        )

    def describe(self) -> str:
        text = self.body[:150].decode(errors="replace").strip() if self.status >= 400 else f"{len(self.body)} bytes"
        return f"status={self.status} complete={self.is_complete} {self.error} ({text}) in {self.finished_at - self.sent_at:.2f} s"


class Http1Client:
    """A pool of HTTP/1.1 connections to one loopback port."""

    def __init__(self, port: int) -> None:
        self.port, self.idle_connections = port, []

    def close(self) -> None:
        for _, writer in self.idle_connections:
            writer.close()
        self.idle_connections = []

    async def send_request(self, path, method="GET", body=b"", headers=None, timeout_s=8.0) -> Response:
        response, chunks, writer = Response(get_time()), [], None
        try:
            async with asyncio.timeout(timeout_s):
                while self.idle_connections and self.idle_connections[-1][0].at_eof():
                    self.idle_connections.pop()[1].close()
                response.is_new_connection = not self.idle_connections
                reader, writer = (
                    self.idle_connections.pop()
                    if self.idle_connections
                    else await asyncio.open_connection(HOST, self.port)
                )
                lines = [
                    f"{method} {path} HTTP/1.1",
                    f"Host: {HOST}:{self.port}",
                    *(f"{name}: {value}" for name, value in (headers or {}).items()),
                ]
                lines += [f"Content-Length: {len(body)}"] if method not in ("GET", "HEAD") else []
                response.sent_at = get_time()
                writer.write("\r\n".join([*lines, "", ""]).encode() + body)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                response.status, response.first_byte_at = int(head[0].split()[1]), get_time()
                response.headers = {
                    name.lower(): value.strip() for name, _, value in (line.partition(":") for line in head[1:-2])
                }
                if method == "HEAD" or response.status == 204:
                    pass
                elif response.headers.get("transfer-encoding") == "chunked":
                    while length := int(await reader.readuntil(b"\r\n"), 16):
                        chunks.append(await reader.readexactly(length))
                        await reader.readexactly(2)
                    await reader.readexactly(2)
                elif "content-length" in response.headers:
                    chunks.append(await reader.readexactly(int(response.headers["content-length"])))
                else:
                    chunks.append(await reader.read())
                response.is_complete = True
        except TimeoutError:
            response.error = "timeout"
        except asyncio.IncompleteReadError:
            response.error = "closed"
        except (OSError, ValueError, RuntimeError) as error:
            response.error = type(error).__name__
        finally:
            if response.is_complete and response.headers.get("connection") != "close":
                self.idle_connections.append((reader, writer))
            elif writer:
                writer.close()
        response.body, response.finished_at = b"".join(chunks), get_time()
        return response


class Http2Client:
    """One multiplexed HTTP/2 connection over TLS to one loopback port."""

    def __init__(self, port: int, context: ssl.SSLContext) -> None:
        self.port, self.context, self.lock = port, context, asyncio.Lock()
        self.writer = self.session = self.task = None
        self.streams: dict = {}

    def close(self) -> None:
        if self.writer:
            self.writer.close()
        self.writer = None
        for _, _, future in self.streams.values():
            if not future.done():
                future.set_result("cancelled")

    async def read_frames(self, reader, writer, session, streams) -> None:
        try:
            while data := await reader.read(262144):
                for event in session.receive_data(data):
                    if isinstance(event, h2.events.DataReceived):
                        session.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
                    response, chunks, future = streams.get(getattr(event, "stream_id", 0), (None, None, None))
                    if response is None or future.done():
                        continue
                    if isinstance(event, h2.events.ResponseReceived):
                        response.headers = dict(event.headers)
                        response.status, response.first_byte_at = int(response.headers[":status"]), get_time()
                    elif isinstance(event, h2.events.DataReceived):
                        chunks.append(event.data)
                    elif isinstance(event, (h2.events.StreamEnded, h2.events.StreamReset)):
                        future.set_result("" if isinstance(event, h2.events.StreamEnded) else "reset")
                if data := session.data_to_send():
                    writer.write(data)
            reason = "closed"
        except (OSError, RuntimeError, AttributeError, h2.exceptions.H2Error) as error:
            reason = type(error).__name__
        writer.close()
        if self.writer is writer:
            self.writer = None
        for _, _, future in streams.values():
            if not future.done():
                future.set_result(reason)

    async def send_request(self, path, method="GET", body=b"", headers=None, timeout_s=8.0) -> Response:
        response, chunks, stream_id = Response(get_time()), [], None
        try:
            async with asyncio.timeout(timeout_s):
                async with self.lock:
                    if not self.writer:
                        reader, writer = await asyncio.open_connection(HOST, self.port, ssl=self.context)
                        config = h2.config.H2Configuration(
                            header_encoding="utf-8", validate_outbound_headers=False, normalize_outbound_headers=False
                        )
                        self.writer, self.session, self.streams, response.is_new_connection = (
                            writer,
                            h2.connection.H2Connection(config),
                            {},
                            True,
                        )
                        self.session.initiate_connection()
                        self.session.update_settings({4: 4 << 20})
                        self.session.increment_flow_control_window(8 << 20)
                        self.task = asyncio.ensure_future(self.read_frames(reader, writer, self.session, self.streams))
                writer, session, streams = self.writer, self.session, self.streams
                stream_id, future = session.get_next_available_stream_id(), asyncio.get_running_loop().create_future()
                streams[stream_id] = (response, chunks, future)
                fields = [
                    (":method", method),
                    (":path", path),
                    (":scheme", "https"),
                    (":authority", f"{HOST}:{self.port}"),
                ]
                session.send_headers(
                    stream_id,
                    fields + [(name.lower(), value) for name, value in (headers or {}).items()],
                    end_stream=True,
                )
                response.sent_at = get_time()
                writer.write(session.data_to_send())
                response.error = await future
                response.is_complete = not response.error
        except TimeoutError:
            response.error = "timeout"
        except (OSError, RuntimeError, AttributeError, h2.exceptions.H2Error) as error:
            response.error = type(error).__name__
            self.close()
        finally:
            if stream_id and streams.pop(stream_id, None) and not response.is_complete:
                try:
                    session.reset_stream(stream_id, 8)
                    writer.write(session.data_to_send())
                except (OSError, RuntimeError, AttributeError, KeyError, h2.exceptions.H2Error):
                    pass
        response.body, response.finished_at = b"".join(chunks), get_time()
        return response


async def send_once(port: int, path: str, **options) -> Response:
    client = Http1Client(port)
    try:
        response = await client.send_request(path, **options)
        if headers := add_precondition(options.get("headers"), response.status, response.headers):
            return await client.send_request(path, **options | {"headers": headers})
        return response
    finally:
        client.close()


@dataclass
class PlaylistSegment:
    msn: int
    discontinuity: int
    init: str | None
    date_us: int | None
    is_date_explicit: bool
    parts: list  # (index, duration_us, is_independent)
    duration_us: int | None = None  # None while the segment is open.
    uri: str | None = None
    is_gap: bool = False


@dataclass
class Playlist:
    first_msn: int = 0
    skipped_count: int = 0
    segments: list = field(default_factory=list)
    hint_index: int | None = None
    reports: dict = field(default_factory=dict)
    has_ended: bool = False
    last_position: tuple | None = None  # A gap counts as its part 0.
    complete_msn_end: int = 0

    def find_segment(self, msn: int) -> PlaylistSegment | None:
        offset = msn - self.first_msn - self.skipped_count
        return self.segments[offset] if 0 <= offset < len(self.segments) else None


def parse_playlist(text: str) -> Playlist:
    """The discontinuity numbers of a delta playlist omit the tags of its skipped segments."""
    playlist, msn, discontinuity, init, date_us, is_explicit, segment = Playlist(), 0, 0, None, None, False, None
    for line in text.splitlines():
        tag, _, value = line.partition(":")
        if tag in ("#EXT-X-PART", "#EXTINF", "#EXT-X-GAP") and segment is None:
            segment = PlaylistSegment(msn, discontinuity, init, date_us, is_explicit, [])
            playlist.segments.append(segment)
        if tag == "#EXTINF":
            segment.duration_us = round(float(value.rstrip(",")) * 1e6)
        elif line and line[0] != "#":
            date_us = None if date_us is None else date_us + segment.duration_us
            segment.uri, segment, msn, is_explicit = line, None, msn + 1, False
        elif tag == "#EXT-X-PART":
            match = re.match(r'DURATION=([\d.]+),URI="p(\d+)\.m4s"(,INDEPENDENT=YES)?$', value)
            segment.parts.append((int(match[2]), round(float(match[1]) * 1e6), bool(match[3])))
        elif tag == "#EXT-X-PROGRAM-DATE-TIME":
            date_us, is_explicit = round(datetime.fromisoformat(value).timestamp() * 1000) * 1000, True
        elif tag == "#EXT-X-MEDIA-SEQUENCE":
            playlist.first_msn = msn = int(value)
        elif tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
            discontinuity = int(value)
        elif tag == "#EXT-X-DISCONTINUITY":
            discontinuity += 1
        elif tag == "#EXT-X-SKIP":
            playlist.skipped_count = int(value.partition("=")[2])
            msn += playlist.skipped_count
        elif tag == "#EXT-X-MAP":
            init = value.split('"')[1]
        elif tag == "#EXT-X-GAP":
            segment.is_gap = True
        elif tag == "#EXT-X-PRELOAD-HINT":
            playlist.hint_index = int(re.search(r'"p(\d+)', value)[1])
        elif tag == "#EXT-X-RENDITION-REPORT":
            match = re.match(r'URI="\.\./([^/]+)/[^"]+",LAST-MSN=(\d+),LAST-PART=(\d+)', value)
            playlist.reports[match[1]] = (int(match[2]), int(match[3]))
        elif tag == "#EXT-X-ENDLIST":
            playlist.has_ended = True
    if playlist.segments:
        playlist.last_position = (playlist.segments[-1].msn, max(0, len(playlist.segments[-1].parts) - 1))
    playlist.complete_msn_end = msn
    return playlist


class Cluster:
    """Runs each node as a child process. Every link between two nodes, and from the publisher, has a proxy.

    With `region_count` 2, the origins are in region `near`, and the second half of the shields and edges in `far`.
    """

    def __init__(
        self, shield_count=2, edge_count=2, settings="", region_count=1, far_delay_s=0.04, directory=None
    ) -> None:
        self.is_temporary = directory is None
        self.directory = Path(directory or tempfile.mkdtemp(prefix="livetier-history-"))
        self.origins = [f"origin-{index + 1}" for index in range(3)]
        self.shields = [f"shield-{index + 1}" for index in range(shield_count)]
        self.edges = [f"edge-{index + 1}" for index in range(edge_count)]
        self.names = self.origins + self.shields + self.edges
        self.ports = {name: BASE_PORT + 5 * index for index, name in enumerate(self.names)}
        self.regions = {name: "near" for name in [*self.names, "publisher"]}
        for group in (self.shields, self.edges) if region_count == 2 else ():
            self.regions.update({name: "far" for name in group[(len(group) + 1) // 2 :]})
        self.providers = {edge: "ab"[index % 2] for index, edge in enumerate(self.edges)}
        self.settings, self.far_delay_s, self.processes, self.crashes = settings, far_delay_s, {}, []
        self.proxy_process = None

    async def start(self) -> None:
        lines = [
            f"{name} {name.split('-')[0]} {HOST} base_port={self.ports[name]} region={self.regions[name]}"
            + (f" provider={self.providers[name]}\n" if name in self.edges else "\n")
            for name in self.names
        ]
        (self.directory / "hosts.txt").write_text("".join(lines))
        subprocess.run(
            [BINARY, "init", "hosts.txt", "--output-dir", "."], cwd=self.directory, check=True, capture_output=True
        )
        pairs = [(source, target, 3) for source in self.origins for target in self.origins if source != target]
        pairs += [
            (source, target, 2) for source in self.shields for target in self.origins + self.shields if source != target
        ]
        pairs += [(source, target, 2) for source in self.edges for target in self.shields]
        pairs += [("publisher", target, 1) for target in self.origins]
        first_port = BASE_PORT + 5 * len(self.names)
        assert first_port + len(pairs) <= BASE_PORT + 200, "the topology needs over 200 ports"
        self.links = {(source, target): index for index, (source, target, _) in enumerate(pairs)}
        port_pairs = [
            (first_port + index, self.ports[target] + offset) for index, (_, target, offset) in enumerate(pairs)
        ]
        self.ingest_ports = {origin: port_pairs[self.links["publisher", origin]][0] for origin in self.origins}
        context = multiprocessing.get_context("spawn")
        self.pipe, child_pipe = context.Pipe()
        self.proxy_process = context.Process(target=run_proxies, args=(port_pairs, child_pipe), daemon=True)
        self.proxy_process.start()
        assert self.pipe.poll(20) and self.pipe.recv() == "ready", "the proxy process did not start within 20 s"
        base_text = (
            (self.directory / "livetier.toml").read_text()
            + f"\n{self.settings}\n"
            + ("" if "[edge]" in self.settings else "[edge]\nthreads = 1\n")
        )
        for name in self.names:
            text = base_text
            for (source, _), index in self.links.items():
                if source == name:
                    binding = f'bind = "{HOST}:{port_pairs[index][1]}"'
                    text = text.replace(binding, f'{binding}, advertise = "{HOST}:{port_pairs[index][0]}"')
            (self.directory / f"{name}.toml").write_text(text)
        for link in self.links:
            self.set_link(link, "delay_s", self.get_base_delay_s(link))
        self.tokens = {
            scope: (self.directory / f"secrets/{scope}.token").read_text().strip() for scope in ("ingest", "admin")
        }
        for name in self.names:
            self.start_node(name)
        if not await self.wait_until_ready(self.names, 30):
            raise RuntimeError(f"the nodes are not ready after 30 s; see {self.directory}")

    def get_base_delay_s(self, link) -> float:
        return self.far_delay_s if self.regions[link[0]] != self.regions[link[1]] else 0.0

    def set_link(self, link, operation: str, value) -> None:
        """Sets `is_silent`, `is_refusing`, `delay_s` or `bytes_per_s`, or applies `drop` or `reset` to connection `value`."""
        self.pipe.send((self.links[link], operation, value))
        assert self.pipe.poll(20) and self.pipe.recv() == "applied", f"the proxy did not apply {operation} within 20 s"

    def count_link_bytes(self) -> dict:
        self.pipe.send((0, "count_bytes", None))
        return dict(zip(self.links, self.pipe.recv()))

    def start_node(self, name: str) -> None:
        with open(self.directory / f"{name}.log", "ab") as log_file:
            command = [BINARY, "node", "--config", str(self.directory / f"{name}.toml"), "--name", name]
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)

    def kill_node(self, name: str, is_exit_expected=False) -> None:
        if process := self.processes.pop(name, None):
            if process.poll() is not None and not (is_exit_expected and process.returncode == 0):
                self.crashes.append((get_time(), name, process.returncode))
            process.kill()
            process.wait()

    def signal_node(self, name: str, signal_number: int) -> None:
        self.processes[name].send_signal(signal_number)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    async def is_ready(self, name: str) -> bool:
        return (await send_once(self.ports[name] + 4, "/readyz", timeout_s=1)).status == 200

    async def wait_until_ready(self, names, timeout_s=15.0) -> bool:
        deadline = get_time() + timeout_s
        while get_time() < deadline:
            if all([await self.is_ready(name) for name in names]):
                return True
            await asyncio.sleep(0.05)
        return False

    async def get_metrics(self, name: str) -> dict[str, float]:
        text = (await send_once(self.ports[name] + 4, "/metrics", timeout_s=1)).body.decode()
        return {key: float(value) for key, value in re.findall(r"^livetier_(\S+) (\S+)$", text, re.MULTILINE)}

    async def fetch_from_edge(self, edge: str, path: str, **options) -> Response:
        return await send_once(self.ports[edge] + 1, path, **options)

    async def send_ingest(self, path: str, method="PUT", body=b"", origin="origin-1", timeout_s=8.0) -> Response:
        """Sends one request to /v1/streams/`path` of `origin`, without a proxy."""
        headers = {"Authorization": f"Bearer {self.tokens['admin' if method == 'DELETE' else 'ingest']}"}
        return await send_once(
            self.ports[origin] + 1,
            f"/v1/streams/{path}",
            method=method,
            body=body,
            headers=headers,
            timeout_s=timeout_s,
        )

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_node(name)
        if self.proxy_process:
            self.proxy_process.kill()
        shutil.rmtree(self.directory if self.is_temporary else self.directory / "data", ignore_errors=True)


def run_case(run_scenario, **cluster_options) -> None:
    """Exits with 1 if `run_scenario(cluster, is_control)` returns violations, and with 2 after a set-up error."""
    cluster = Cluster(**cluster_options)

    async def run_with_cluster():
        await cluster.start()
        return await run_scenario(cluster, "--control" in sys.argv)

    try:
        violations = asyncio.run(run_with_cluster())
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    finally:
        cluster.close()
    for violation in violations:
        print(f"VIOLATION {violation}")
    print(f"{len(violations)} violations")
    sys.exit(1 if violations else 0)


async def publish_history(
    cluster: Cluster, stream: str, segment_count: int, part_bytes: int, track_count=1, window_s=7200
) -> str:
    """Creates `stream` with `segment_count` segments of 6 parts, and returns the path of its epoch, with a final slash."""
    tracks = [
        {"name": f"v{index}", "kind": "video", "bandwidth": 400_000 * (index + 1), "codecs": "avc1.64001e"}
        for index in range(track_count)
    ]
    definition = {
        "target_duration_s": 2,
        "part_target_s": 0.334,
        "window_s": window_s,
        "segment_duration_us": 2_000_000,
        "tracks": tracks,
    }
    assert (await cluster.send_ingest(stream, body=json.dumps(definition).encode())).is_success, (
        f"cannot create {stream}"
    )
    batch_length = min(240, (8 << 20) // part_bytes)
    for track in tracks:
        assert (await cluster.send_ingest(f"{stream}/tracks/{track['name']}/init", body=b"init")).is_success, (
            "cannot upload the initialization section"
        )
        for start in range(0, 6 * segment_count, batch_length):
            body = b"".join(
                f"{format_position(index)} {part_bytes}\n".encode() + create_body(random.getrandbits(48), part_bytes)
                for index in range(start, min(start + batch_length, 6 * segment_count))
            )
            response = await cluster.send_ingest(f"{stream}/tracks/{track['name']}/parts", "POST", body)
            assert response.is_success, f"batch upload: {response.describe()}"
    return f"/live/{stream}/{json.loads((await cluster.send_ingest(stream, 'GET')).body)['epoch']}/"


def format_position(index: int) -> str:
    """Returns the position and the parameters of part `index` in a track with 6 parts per segment."""
    return f"{index // 6}/{index % 6}?duration_us=333333&independent={int(index % 6 == 0)}&last={int(index % 6 == 5)}"
