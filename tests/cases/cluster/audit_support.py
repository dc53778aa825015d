"""Cluster, TCP proxies, publisher, viewers and checker for the audit scripts.

Environment variables:
  LIVETIER         path of the binary
  AUDIT_BASE_PORT  first of 100 loopback ports, or 200 with over 4 shields (default 11000)
  AUDIT_FLEET      number of `livetier fleet` viewers of a second stream, as background load (default 0)
  AUDIT_OUTPUT     directory that keeps the node logs and requests.jsonl (default: temporary, removed)
HTTP/2 viewers need the `h2` package. Without it all viewers use HTTP/1.1.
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
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urljoin

from preconditions import REVISION_HEADER, add_precondition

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
PARTS_PER_SEGMENT = 6
PART_DURATION_S = 1 / 3
LINK_OPEN, LINK_SILENT, LINK_RESET = 0, 1, 2
START_TIME = time.monotonic()
HTTP2_ERRORS = (h2.exceptions.H2Error,) if h2 else ()
TRANSPORT_ERRORS = (OSError, EOFError, TimeoutError, ValueError, asyncio.LimitOverrunError)


def get_time() -> float:
    return time.monotonic() - START_TIME


def log_event(message: str) -> None:
    print(f"{get_time():7.2f} {message}", flush=True)


async def wait_until(predicate, timeout_s: float) -> bool:
    deadline = get_time() + timeout_s
    while get_time() < deadline:
        result = predicate()
        if await result if asyncio.iscoroutine(result) else result:
            return True
        await asyncio.sleep(0.03)
    return False


def run_proxies(links: list[tuple[int, int]], modes, delays_s, drop_masks) -> None:
    """Forwards each (listen_port, target_port). LINK_SILENT holds bytes, as TCP retransmission does.

    Bit N of a link's entry in `drop_masks` silences its Nth open connection for good. New connections work.
    """
    open_connections: list[list[asyncio.Event]] = [[] for _ in links]

    async def forward_bytes(reader, writer, index: int, dropped: asyncio.Event) -> None:
        chunks: asyncio.Queue = asyncio.Queue(256)

        async def read_chunks() -> None:
            try:
                while data := await reader.read(65536):
                    await chunks.put((time.monotonic() + delays_s[index], data))
            except OSError:
                pass
            await chunks.put((0, b""))

        task = asyncio.create_task(read_chunks())
        try:
            while True:
                due_time, data = await chunks.get()
                if due_time > time.monotonic():
                    await asyncio.sleep(due_time - time.monotonic())
                if dropped.is_set():
                    continue
                while modes[index] == LINK_SILENT:
                    await asyncio.sleep(0.01)
                if not data or modes[index] == LINK_RESET:
                    return
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            task.cancel()

    async def handle_connection(reader, writer, link_index: int) -> None:
        upstream_writer, dropped = None, asyncio.Event()
        open_connections[link_index].append(dropped)
        try:
            while modes[2 * link_index] == LINK_SILENT:
                await asyncio.sleep(0.01)
            if modes[2 * link_index] == LINK_RESET:
                return
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, links[link_index][1])
            tasks = [
                asyncio.create_task(forward_bytes(reader, upstream_writer, 2 * link_index, dropped)),
                asyncio.create_task(forward_bytes(upstream_reader, writer, 2 * link_index + 1, dropped)),
            ]
            while modes[2 * link_index] != LINK_RESET and not any(task.done() for task in tasks):
                await asyncio.wait(tasks, timeout=0.1, return_when=asyncio.FIRST_COMPLETED)
            for task in tasks:
                task.cancel()
        except OSError:
            pass
        finally:
            open_connections[link_index].remove(dropped)
            writer.close()
            if upstream_writer:
                upstream_writer.close()

    async def serve_links() -> None:
        parent_pid = os.getppid()
        for index, (port, _) in enumerate(links):
            await asyncio.start_server(
                lambda reader, writer, index=index: handle_connection(reader, writer, index), HOST, port
            )
        while os.getppid() == parent_pid:
            await asyncio.sleep(0.02)
            for index, mask in enumerate(drop_masks):
                if mask:
                    drop_masks[index] = 0
                    for bit, dropped in enumerate([event for event in open_connections[index] if not event.is_set()]):
                        if mask >> bit & 1:
                            dropped.set()

    asyncio.run(serve_links())


@dataclass
class Response:
    status: int = 0  # 0 means that no response head arrived.
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    is_complete: bool = False
    sent_at: float = 0.0
    first_byte_at: float = 0.0
    finished_at: float = 0.0

    @property
    def is_success(self) -> bool:
        return self.is_complete and self.status // 100 == 2

    def describe(self) -> str:
        text = self.body[:70].decode(errors="replace").strip() if self.status >= 400 else f"{len(self.body)} bytes"
        return f"status={self.status} complete={self.is_complete} ({text}) in {self.finished_at - self.sent_at:.2f} s"


class Client:
    """One persistent connection to a loopback port, with one request at a time."""

    def __init__(self, cluster: Cluster, port: int, use_http2: bool = False) -> None:
        self.cluster, self.port, self.use_http2 = cluster, port, use_http2
        self.reader = self.writer = self.session = None

    def close(self) -> None:
        if self.writer:
            self.writer.close()
        self.reader = self.writer = self.session = None

    async def send_request(self, path, method="GET", body=b"", headers=None, timeout_s=8.0) -> Response:
        response = Response(sent_at=get_time())
        try:
            async with asyncio.timeout(timeout_s):
                if not self.writer or self.reader.at_eof():
                    self.close()
                    context = self.cluster.tls_context if self.use_http2 else None
                    self.reader, self.writer = await asyncio.open_connection(HOST, self.port, ssl=context)
                exchange = self.exchange_http2 if self.use_http2 else self.exchange_http1
                await exchange(response, method, path, body, headers or {})
        except (*TRANSPORT_ERRORS, *HTTP2_ERRORS):
            pass
        finally:
            if not response.is_complete or response.headers.get("connection") == "close":
                self.close()
            response.finished_at = get_time()
            self.cluster.record_request(self.port, method, path, headers, response)
        if response.is_complete and response.headers.get("content-encoding") == "gzip":
            response.body = gzip.decompress(response.body)
        return response

    async def exchange_http1(self, response, method, path, body, headers) -> None:
        lines = [f"{method} {path} HTTP/1.1", f"Host: {HOST}:{self.port}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        lines += [f"Content-Length: {len(body)}"] if method != "GET" else []
        self.writer.write("\r\n".join([*lines, "", ""]).encode() + body)
        head = (await self.reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
        response.status, response.first_byte_at = int(head[0].split()[1]), get_time()
        response.headers = {
            name.lower(): value.strip() for name, _, value in (line.partition(":") for line in head[1:-2])
        }
        try:
            if response.headers.get("transfer-encoding") == "chunked":
                while length := int(await self.reader.readuntil(b"\r\n"), 16):
                    response.body += await self.reader.readexactly(length)
                    await self.reader.readexactly(2)
                await self.reader.readexactly(2)
            elif "content-length" in response.headers:
                response.body = await self.reader.readexactly(int(response.headers["content-length"]))
            elif response.status != 204:
                response.body = await self.reader.read()
        except asyncio.IncompleteReadError:
            return
        response.is_complete = True

    async def exchange_http2(self, response, method, path, body, headers) -> None:
        if not self.session:
            self.session = h2.connection.H2Connection(h2.config.H2Configuration(header_encoding="utf-8"))
            self.session.initiate_connection()
        stream_id = self.session.get_next_available_stream_id()
        fields = [(":method", method), (":path", path), (":scheme", "https"), (":authority", f"{HOST}:{self.port}")]
        self.session.send_headers(
            stream_id, fields + [(name.lower(), value) for name, value in headers.items()], end_stream=True
        )
        while not response.is_complete:
            self.writer.write(self.session.data_to_send())
            if not (data := await self.reader.read(65536)):
                return
            for event in self.session.receive_data(data):
                if isinstance(event, h2.events.ResponseReceived):
                    response.headers = dict(event.headers)
                    response.status, response.first_byte_at = int(response.headers[":status"]), get_time()
                elif isinstance(event, h2.events.DataReceived):
                    response.body += event.data
                    self.session.acknowledge_received_data(event.flow_controlled_length, stream_id)
                elif isinstance(event, h2.events.StreamEnded):
                    response.is_complete = True
                elif isinstance(event, h2.events.StreamReset) and not response.is_complete:
                    return


class Cluster:
    """Runs each node as a child process. Every link between two nodes passes through its own proxy."""

    def __init__(self, shield_count=2, edge_count=2, settings="", has_gateway=False) -> None:
        self.is_temporary = "AUDIT_OUTPUT" not in os.environ
        self.directory = Path(tempfile.mkdtemp(prefix="livetier-audit-", dir=os.environ.get("AUDIT_OUTPUT")))
        self.origins = [f"origin-{index + 1}" for index in range(3)]
        self.shields = [f"shield-{index + 1}" for index in range(shield_count)]
        self.edges = [f"edge-{index + 1}" for index in range(edge_count)]
        self.names = self.origins + self.shields + self.edges + ["gateway-1"] * has_gateway
        self.ports = {name: BASE_PORT + 5 * index for index, name in enumerate(self.names)}
        self.settings = settings
        self.proxied_gateways: list[str] = []
        self.processes: dict[str, subprocess.Popen] = {}
        self.helper_processes: list[subprocess.Popen] = []
        self.environments: dict[str, dict] = collections.defaultdict(dict)
        self.violations: list[tuple[str, str]] = []
        self.counts: collections.Counter = collections.Counter()
        self.request_log = open(self.directory / "requests.jsonl", "w")  # noqa: SIM115

    async def start(self, excluded_names=()) -> None:
        lines = []
        for index, name in enumerate(self.names):
            provider = f" provider={'ab'[index % 2]}" if name in self.edges else ""
            lines.append(f"{name} {name.split('-')[0]} {HOST} base_port={self.ports[name]}{provider}\n")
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
        pairs += [(source, target, 0) for source in self.proxied_gateways for target in self.origins]
        first_port = BASE_PORT + 5 * len(self.names)
        assert first_port + len(pairs) <= BASE_PORT + (100 if len(self.shields) <= 4 else 200), (
            "the topology needs too many ports"
        )
        self.link_indices = {(source, target): index for index, (source, target, _) in enumerate(pairs)}
        self.links = [
            (first_port + index, self.ports[target] + offset) for index, (_, target, offset) in enumerate(pairs)
        ]
        context = multiprocessing.get_context("spawn")
        self.modes, self.delays_s = context.RawArray("i", 2 * len(pairs)), context.RawArray("d", 2 * len(pairs))
        self.drop_masks = context.RawArray("i", len(pairs))
        self.proxy_process = context.Process(
            target=run_proxies, args=(self.links, self.modes, self.delays_s, self.drop_masks), daemon=True
        )
        self.proxy_process.start()
        base_text = (self.directory / "livetier.toml").read_text() + f"\n{self.settings}\n"
        base_text += "" if "[edge]" in self.settings else "[edge]\nthreads = 1\n"
        for name in self.names:
            text = base_text
            for (source, _), index in self.link_indices.items():
                if source == name:
                    proxy_port, target_port = self.links[index]
                    binding = f'bind = "{HOST}:{target_port}"'
                    text = text.replace(binding, f'{binding}, advertise = "{HOST}:{proxy_port}"')
            (self.directory / f"{name}.toml").write_text(text)
        self.tls_context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        self.tls_context.set_alpn_protocols(["h2"])
        self.tokens = {
            scope: (self.directory / f"secrets/{scope}.token").read_text().strip() for scope in ("ingest", "admin")
        }
        names = [name for name in self.names if name not in excluded_names]
        for name in names:
            self.start_node(name)
        if not await self.wait_until_ready(names, 30):
            raise RuntimeError(f"nodes={names} are not ready after 30 s; see {self.directory}")
        if viewer_count := int(os.environ.get("AUDIT_FLEET", "0")):
            await self.start_background_load(viewer_count)

    async def start_background_load(self, viewer_count: int) -> None:
        urls = [f"http://{HOST}:{self.ports[edge] + 1}/live/load/master.m3u8" for edge in self.edges]
        for arguments in (
            ["publish", "--config", "livetier.toml", "--stream", "load", "--size-scale", "0.25"],
            [
                "fleet",
                *urls,
                "--viewers",
                str(viewer_count),
                "--duration",
                "900",
                "--ramp",
                "3",
                "--threads",
                "1",
                "--http2",
            ],
        ):
            with open(self.directory / f"{arguments[0]}.log", "ab") as log_file:
                self.helper_processes.append(
                    subprocess.Popen([BINARY, *arguments], cwd=self.directory, stdout=log_file, stderr=log_file)
                )
            await asyncio.sleep(3)
        log_event(f"background viewers: {[(await self.get_metrics(edge))['edge_viewers'] for edge in self.edges]}")

    def close(self) -> None:
        for process in self.helper_processes:
            process.kill()
        for name in list(self.processes):
            self.kill_node(name, is_quiet=True)
        if hasattr(self, "proxy_process"):
            self.proxy_process.kill()
        self.request_log.close()
        shutil.rmtree(self.directory if self.is_temporary else self.directory / "data", ignore_errors=True)

    def record_request(self, port, method, path, headers, response: Response) -> None:
        if not self.request_log.closed:
            entry = [
                round(response.sent_at, 3),
                round(response.finished_at, 3),
                port,
                method,
                path,
                (headers or {}).get("Range"),
                response.status,
                response.is_complete,
                len(response.body),
                response.body[:60].decode() if response.status >= 400 else "",
            ]
            self.request_log.write(json.dumps(entry) + "\n")

    def add_violation(self, kind: str, message: str) -> None:
        self.violations.append((kind, message))
        if sum(other_kind == kind for other_kind, _ in self.violations) <= 6:
            log_event(f"VIOLATION {kind}: {message}")

    def start_node(self, name: str) -> None:
        with open(self.directory / f"{name}.log", "ab") as log_file:
            command = [BINARY, "node", "--config", str(self.directory / f"{name}.toml"), "--name", name]
            environment = {**os.environ, **self.environments[name]}
            self.processes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=environment)

    def kill_node(self, name: str, is_quiet=False) -> None:
        if process := self.processes.pop(name, None):
            if process.poll() is not None:
                self.add_violation("crash", f"{name} had exited with status {process.returncode}")
            process.kill()
            process.wait()
            if not is_quiet:
                log_event(f"killed {name}")

    def pause_node(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGCONT)

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "data" / name

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def restart_nodes(self, names, wipe=False) -> None:
        for name in names:
            self.kill_node(name)
            if wipe:
                self.wipe_disk(name)
        for name in names:
            self.start_node(name)

    def set_links(self, sources, targets, mode=LINK_OPEN, delay_s=0.0, is_one_way=False) -> None:
        """Sets every connection between the two groups. `is_one_way` changes only bytes from `sources`."""
        for (source, target), index in self.link_indices.items():
            directions = [0] * (source in sources and target in targets) + [1] * (
                source in targets and target in sources
            )
            for direction in directions if is_one_way else [0, 1] * bool(directions):
                self.modes[2 * index + direction], self.delays_s[2 * index + direction] = mode, delay_s

    def drop_connections(self, sources, targets, mask: int) -> None:
        """Silences for good the open connections that `mask` selects, as a lost NAT or ECMP flow does."""
        for (source, target), index in self.link_indices.items():
            if source in sources and target in targets:
                self.drop_masks[index] = mask

    def get_ingest_port(self, origin: str) -> int:
        return self.links[self.link_indices["publisher", origin]][0]

    async def send_once(self, port: int, path: str, **options) -> Response:
        client = Client(self, port)
        try:
            response = await client.send_request(path, **options)
            if headers := add_precondition(options.get("headers"), response.status, response.headers):
                return await client.send_request(path, **options | {"headers": headers})
            return response
        finally:
            client.close()

    async def fetch_from_edge(self, edge: str, path: str, **options) -> Response:
        """Follows the redirect of a media playlist whose limits have risen."""
        response = await self.send_once(self.ports[edge] + 1, path, **options)
        if response.status == 307 and ".m3u8" in path:
            return await self.fetch_from_edge(edge, urljoin(path, response.headers["location"]), **options)
        return response

    async def is_ready(self, name: str) -> bool:
        return (await self.send_once(self.ports[name] + 4, "/readyz", timeout_s=1)).status == 200

    async def wait_until_ready(self, names, timeout_s=15.0) -> bool:
        async def are_all_ready() -> bool:
            return all([await self.is_ready(name) for name in names])

        return await wait_until(are_all_ready, timeout_s)

    async def get_metrics(self, name: str) -> dict[str, float]:
        text = (await self.send_once(self.ports[name] + 4, "/metrics", timeout_s=2)).body.decode()
        return {key: float(value) for key, value in re.findall(r"^livetier_(\S+) (\S+)$", text, re.MULTILINE)}

    async def find_leader(self) -> str:
        for name in self.origins:
            if name in self.processes and (await self.get_metrics(name)).get("origin_is_leader"):
                return name
        return self.origins[0]

    async def count_origin_fetches(self) -> collections.Counter:
        """Returns the origins' own counters, summed by shield."""
        counts: collections.Counter = collections.Counter()
        for name in self.origins:
            for key, value in (await self.get_metrics(name)).items():
                if match := re.match(r'origin_part_fetches_total\{.*shield="([^"]+)"', key):
                    counts[match[1]] += int(value)
        return counts


@dataclass
class Upload:
    body: bytes
    init: bytes
    sent_at: float
    acknowledged_at: float | None = None
    location: str = ""


class Publisher:
    """Publishes random parts and hedges as docs/ingest-api.md advises. position = msn * 6 + part."""

    def __init__(self, cluster, stream="final", track_count=3, part_bytes=8000, window_s=7200, first_msn=0) -> None:
        self.cluster, self.stream, self.part_bytes, self.window_s = cluster, stream, part_bytes, window_s
        self.tracks = [f"v{index}" for index in range(track_count)]
        self.first_position = first_msn * PARTS_PER_SEGMENT
        self.uploads: dict[str, dict[int, Upload]] = {track: {} for track in self.tracks}
        self.live_positions = {track: self.first_position - 1 for track in self.tracks}
        self.inits: dict[str, bytes] = {}
        self.origin_order = list(cluster.origins)
        self.idle_clients: dict[str, list[Client]] = collections.defaultdict(list)
        self.tasks: list[asyncio.Task] = []
        self.burst_times: list[float] = []
        self.is_stopping = False
        self.hedge_delay_s = 0.1
        self.catch_up_speed = 4.0
        # The highest revision of any reply. It is stated once an origin has asked for a precondition.
        self.revision: int | None = None
        self.create_body = lambda track, position: random.randbytes(self.part_bytes + position % 97)

    async def send_attempt(self, origin, suffix, method="PUT", body=b"", timeout_s=5.0) -> Response:
        clients = self.idle_clients[origin]
        client = clients.pop() if clients else Client(self.cluster, self.cluster.get_ingest_port(origin))
        headers = {"Authorization": f"Bearer {self.cluster.tokens['admin' if method == 'DELETE' else 'ingest']}"}
        headers |= {} if self.revision is None else {REVISION_HEADER: str(self.revision)}
        response = await client.send_request(f"/v1/streams/{self.stream}{suffix}", method, body, headers, timeout_s)
        if response.status == 428 or self.revision is not None:
            self.revision = max(self.revision or 0, int(response.headers.get(REVISION_HEADER, 0)))
        clients.append(client)
        return response

    async def send_ingest(self, suffix, method="PUT", body=b"") -> Response:
        """Repeats the request on the next origin until one gives a final reply, then closes the other attempts."""
        attempts: dict[asyncio.Task, str] = {}
        order = list(self.origin_order)
        try:
            for attempt_index in range(10**9):
                origin = order[attempt_index % len(order)]
                if origin not in attempts.values():
                    attempts[asyncio.create_task(self.send_attempt(origin, suffix, method, body))] = origin
                done, _ = await asyncio.wait(attempts, timeout=self.hedge_delay_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    origin, response = attempts.pop(task), task.result()
                    if response.is_complete and response.status not in (428, 503):
                        self.origin_order.sort(key=lambda name: name != origin)
                        return response
                    await asyncio.sleep(0.02)
        finally:
            for task in attempts:
                task.cancel()

    async def put_inits(self) -> None:
        for track in self.tracks:
            self.inits[track] = random.randbytes(700)
            response = await self.send_ingest(f"/tracks/{track}/init", body=self.inits[track])
            assert response.is_success, f"init upload: {response.describe()}"

    async def create_stream(self) -> None:
        tracks = [
            {"name": track, "kind": "video", "bandwidth": 400_000 * (index + 1), "codecs": "avc1.64001e"}
            for index, track in enumerate(self.tracks)
        ]
        definition = {
            "target_duration_s": 2,
            "part_target_s": 0.334,
            "window_s": self.window_s,
            "segment_duration_us": 2_000_000,
            "tracks": tracks,
        }
        response = await self.send_ingest("", body=json.dumps(definition).encode())
        assert response.is_success, f"stream creation: {response.describe()}"
        await self.put_inits()
        self.epoch = json.loads((await self.send_ingest("", "GET")).body)["epoch"]

    def get_track_path(self, track: str) -> str:
        return f"/live/{self.stream}/{self.epoch}/{track}/"

    async def fetch_playlist_name(self, edge="edge-1") -> str:
        """Returns the file name of the media playlists that a new viewer of `edge` gets."""
        response = await self.cluster.fetch_from_edge(edge, f"/live/{self.stream}/master.m3u8")
        assert response.is_success, f"master.m3u8: {response.describe()}"
        return response.body.decode().strip().rpartition("/")[2]

    def format_part_query(self, position: int) -> str:
        msn, part = divmod(position, PARTS_PER_SEGMENT)
        return f"{msn}/{part}?duration_us={333_334 if part < 2 else 333_333}&independent={int(part == 0)}&last={int(part == 5)}"

    async def publish_part(self, track: str) -> bool:
        position = self.live_positions[track] + 1
        upload = self.uploads[track][position] = Upload(
            self.create_body(track, position), self.inits[track], get_time()
        )
        response = await self.send_ingest(f"/tracks/{track}/parts/{self.format_part_query(position)}", body=upload.body)
        if not response.is_success:
            self.cluster.add_violation(
                "ingest",
                f"{self.stream}/{track} {divmod(position, 6)}: {response.status} {response.body[:250].decode()}",
            )
            return False
        upload.acknowledged_at, upload.location = get_time(), response.headers["location"]
        self.live_positions[track] = position
        self.cluster.counts["acknowledged parts"] += 1
        return True

    async def prefill_history(self, segment_count: int) -> None:
        async def fill_track(track: str) -> None:
            end = self.live_positions[track] + 1 + segment_count * PARTS_PER_SEGMENT
            while positions := range(self.live_positions[track] + 1, min(end, self.live_positions[track] + 241)):
                uploads = {
                    position: Upload(self.create_body(track, position), self.inits[track], get_time())
                    for position in positions
                }
                self.uploads[track].update(uploads)
                body = b"".join(
                    f"{self.format_part_query(position)} {len(upload.body)}\n".encode() + upload.body
                    for position, upload in uploads.items()
                )
                response = await self.send_ingest(f"/tracks/{track}/parts", "POST", body)
                assert response.is_success, f"batch upload: {response.describe()}"
                for upload, location in zip(uploads.values(), json.loads(response.body)["locations"]):
                    upload.acknowledged_at, upload.location = get_time(), location
                self.live_positions[track] = positions[-1]

        hedge_delay_s, self.hedge_delay_s = self.hedge_delay_s, 3.0
        await asyncio.gather(*map(fill_track, self.tracks))
        self.hedge_delay_s = hedge_delay_s
        self.burst_times.append(get_time())

    async def run_track(self, track: str) -> None:
        due_time = get_time()
        while not (self.is_stopping and self.live_positions[track] + 1 >= self.stop_position):
            started_at = get_time()
            if not await self.publish_part(track):
                return
            if get_time() > due_time + PART_DURATION_S:
                self.burst_times.append(get_time())
            due_time += PART_DURATION_S
            await asyncio.sleep(max(due_time, started_at + PART_DURATION_S / self.catch_up_speed) - get_time())

    def start(self) -> None:
        self.is_stopping = False
        self.tasks = [asyncio.create_task(self.run_track(track)) for track in self.tracks]

    async def stop(self) -> None:
        """Stops all tracks at one segment boundary."""
        self.stop_position = ((max(self.live_positions.values()) + 1) // PARTS_PER_SEGMENT + 1) * PARTS_PER_SEGMENT
        self.is_stopping = True
        await asyncio.wait(self.tasks, timeout=20)

    def get_live_position(self, track: str, at_time: float) -> int:
        position = self.live_positions[track]
        while position >= self.first_position and self.uploads[track][position].acknowledged_at > at_time:
            position -= 1
        return position

    def get_segment_body(self, track: str, msn: int) -> bytes:
        uploads = self.uploads[track]
        return b"".join(uploads[position].body for position in range(6 * msn, 6 * msn + 6) if position in uploads)

    def get_max_acknowledgement_delay_s(self, start=0.0, end=float("inf")) -> float:
        return max(
            (
                (upload.acknowledged_at or get_time()) - upload.sent_at
                for uploads in self.uploads.values()
                for upload in uploads.values()
                if start <= upload.sent_at <= end
            ),
            default=0.0,
        )


@dataclass
class Playlist:
    first_msn: int = 0
    last_position: int = -1
    parts: dict = field(default_factory=dict)  # position -> URI
    segments: dict = field(default_factory=dict)  # msn -> URI
    inits: dict = field(default_factory=dict)  # msn -> URI
    discontinuities: dict = field(default_factory=dict)  # msn -> discontinuity sequence
    dates: dict = field(default_factory=dict)
    gaps: set = field(default_factory=set)
    hint: str | None = None
    has_ended: bool = False


def parse_playlist(text: str) -> Playlist:
    playlist, msn, part, init, discontinuity = Playlist(), 0, 0, None, 0
    for line in text.splitlines():
        tag, _, value = line.partition(":")
        uri = line.partition('URI="')[2].partition('"')[0]
        if tag == "#EXT-X-MEDIA-SEQUENCE":
            playlist.first_msn = msn = int(value)
        elif tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
            discontinuity = int(value)
        elif tag == "#EXT-X-DISCONTINUITY":
            discontinuity += 1
        elif tag == "#EXT-X-MAP":
            init = uri
        elif tag == "#EXT-X-PROGRAM-DATE-TIME":
            playlist.dates[msn] = value
        elif tag == "#EXT-X-GAP":
            playlist.gaps.add(msn)
        elif tag == "#EXT-X-PART":
            playlist.last_position = msn * PARTS_PER_SEGMENT + part
            playlist.parts[playlist.last_position], playlist.inits[msn] = uri, init
            part += 1
        elif tag == "#EXT-X-PRELOAD-HINT":
            playlist.hint = uri
        elif tag == "#EXT-X-ENDLIST":
            playlist.has_ended = True
        elif line and line[0] != "#":
            playlist.segments[msn], playlist.inits[msn], playlist.discontinuities[msn] = line, init, discontinuity
            playlist.last_position = msn * PARTS_PER_SEGMENT + 5
            msn, part = msn + 1, 0
    return playlist


def check_media(cluster: Cluster, edge: str, path: str, response: Response, expected: bytes) -> bool:
    """Records a violation for wrong bytes or a wrong status. Returns whether the body arrived completely."""
    cluster.counts["media responses"] += 1
    if response.status // 100 == 2:
        if response.body != expected if response.is_complete else not expected.startswith(response.body):
            cluster.add_violation(
                "bytes", f"{edge} {path}: {response.describe()}, expected {len(expected)} other bytes"
            )
        cluster.counts["aborted bodies"] += not response.is_complete
    else:
        check_refusal(cluster, edge, path, response)
    return response.is_success


def check_refusal(cluster: Cluster, edge: str, path: str, response: Response) -> None:
    cluster.counts[f"status {response.status}"] += 1
    if response.status and not (response.status == 503 and "retry-after" in response.headers):
        cluster.add_violation("status", f"{edge} {path}: {response.describe()}")


class Viewer:
    """Plays one track from `edges`, and checks bytes, order, statuses and playlist lag."""

    def __init__(
        self,
        publisher,
        edges,
        track="v0",
        use_http2=False,
        roam_probability=0.0,
        playlist_name="live.m3u8",
        retry_delay_s=0.05,
        timeout_s=8.0,
    ) -> None:
        self.publisher, self.cluster, self.edges, self.track = publisher, publisher.cluster, edges, track
        use_http2 = use_http2 and h2 is not None
        self.clients = {
            edge: Client(self.cluster, self.cluster.ports[edge] + (not use_http2), use_http2) for edge in edges
        }
        self.protocol = "HTTP/2" if use_http2 else "HTTP/1.1"
        self.roam_probability, self.playlist_name = roam_probability, playlist_name
        self.retry_delay_s, self.timeout_s = retry_delay_s, timeout_s
        self.next_position: int | None = None
        self.last_listed_position = -1
        self.identities: dict = {}
        self.checked_inits: set = set()
        self.failures: list[tuple[str, str, Response]] = []
        self.deliveries: list[tuple[float, float]] = []  # (time, delay after the acknowledgement)
        self.playlist_lags: list[tuple[float, int, str]] = []  # (request time, parts behind, edge)
        self.is_suspended = False
        self.task = asyncio.create_task(self.play_stream())

    def stop(self) -> None:
        if self.task.done() and self.task.exception():
            raise self.task.exception()
        self.task.cancel()
        for client in self.clients.values():
            client.close()

    async def fetch_file(self, edge: str, uri: str, get_expected=None, headers=None) -> Response:
        path = self.publisher.get_track_path(self.track) + uri
        response = await self.clients[edge].send_request(path, headers=headers, timeout_s=self.timeout_s)
        self.cluster.counts[f"{self.protocol} requests"] += 1
        if get_expected:
            check_media(self.cluster, edge, path, response, get_expected())
        elif response.status != 200:
            check_refusal(self.cluster, edge, path, response)
        if not response.is_success:
            self.failures.append((edge, uri, response))
        return response

    def check_playlist(
        self, edge: str, uri: str, response: Response, playlist: Playlist, minimum_position: int
    ) -> None:
        self.cluster.counts["playlists"] += 1
        if playlist.last_position < minimum_position and not (
            playlist.has_ended and playlist.last_position >= self.last_listed_position
        ):
            self.cluster.add_violation(
                "rewind", f"{edge} {uri} ends at {playlist.last_position}, expected {minimum_position} or later"
            )
        self.last_listed_position = max(self.last_listed_position, playlist.last_position)
        if playlist.parts and playlist.last_position not in self.publisher.uploads[self.track]:
            self.cluster.add_violation("unpublished", f"{edge} {uri} names position {playlist.last_position}")
        lag = self.publisher.get_live_position(self.track, response.sent_at - 0.05) - playlist.last_position
        if not any(0 <= response.sent_at - burst_time < 1 for burst_time in self.publisher.burst_times[-400:]):
            self.playlist_lags.append((response.sent_at, lag, edge))
            if lag > 3:
                self.cluster.add_violation("lag", f"{edge} {uri} sent at {response.sent_at:.2f} trails by {lag} parts")
        for name in ("parts", "inits", "discontinuities", "dates"):
            for key, value in list(getattr(playlist, name).items())[-24:]:
                if self.identities.setdefault((name, key), value) != value:
                    self.cluster.add_violation(
                        "identity", f"{edge} {name}[{key}]={value}, earlier {self.identities[name, key]}"
                    )

    async def play_stream(self) -> None:
        edge, is_blocking = random.choice(self.edges), False
        while True:
            while self.is_suspended:
                await asyncio.sleep(0.05)
            is_blocking = is_blocking and self.next_position is not None
            query = (
                "?_HLS_msn={}&_HLS_part={}".format(*divmod(self.next_position, PARTS_PER_SEGMENT))
                if is_blocking
                else ""
            )
            response = await self.fetch_file(edge, self.playlist_name + query, headers={"Accept-Encoding": "gzip"})
            is_success = response.is_success
            if is_success:
                playlist = parse_playlist(response.body.decode())
                minimum_position = max(self.last_listed_position, self.next_position if is_blocking else -1)
                self.check_playlist(edge, self.playlist_name + query, response, playlist, minimum_position)
                is_success = await self.fetch_listed_media(edge, self.playlist_name + query, playlist)
                if is_success and playlist.has_ended:
                    return
            is_blocking = True
            if not is_success or random.random() < self.roam_probability:
                await asyncio.sleep(0 if is_success else self.retry_delay_s)
                edge, is_blocking = random.choice(self.edges), random.random() < 0.5

    async def fetch_listed_media(self, edge: str, playlist_uri: str, playlist: Playlist) -> bool:
        uploads = self.publisher.uploads[self.track]
        if self.next_position is None and playlist.parts:
            self.next_position = max(playlist.parts)
        while self.next_position is not None and self.next_position <= playlist.last_position:
            position, msn = self.next_position, self.next_position // PARTS_PER_SEGMENT
            if msn < playlist.first_msn or msn in playlist.gaps:
                self.next_position = max(playlist.first_msn, msn + 1) * PARTS_PER_SEGMENT
                self.cluster.add_violation(
                    "declared gap" if msn in playlist.gaps else "gap",
                    f"{edge} {playlist_uri} got 200 with MEDIA-SEQUENCE:{playlist.first_msn}; the next part is "
                    f"{divmod(position, 6)}, so {self.next_position - position} parts are skipped",
                )
                continue
            if (init_key := (playlist.inits[msn], uploads[6 * msn].init)) not in self.checked_inits:
                if not (await self.fetch_file(edge, init_key[0], lambda: init_key[1])).is_success:
                    return False
                self.checked_inits.add(init_key)
            if position in playlist.parts:
                response = await self.fetch_file(edge, playlist.parts[position], lambda: uploads[position].body)
                end = position + 1
            else:
                offset = sum(len(uploads[earlier].body) for earlier in range(6 * msn, position))
                response = await self.fetch_file(
                    edge,
                    playlist.segments[msn],
                    lambda: self.publisher.get_segment_body(self.track, msn)[offset:],
                    {"Range": f"bytes={offset}-"} if offset else None,
                )
                end = 6 * msn + 6
            if not response.is_success:
                return False
            self.deliveries += [
                (get_time(), get_time() - (uploads[index].acknowledged_at or get_time()))
                for index in range(position, end)
            ]
            self.next_position = end
        return True


def start_viewers(publisher: Publisher, edges, count: int, **options) -> list[Viewer]:
    tracks = publisher.tracks
    return [
        Viewer(publisher, edges, tracks[index % len(tracks)], use_http2=index % 2 == 1, **options)
        for index in range(count)
    ]


def summarize_viewers(viewers, start=0.0, end=float("inf")) -> dict:
    delays_s = [delay_s for viewer in viewers for at_time, delay_s in viewer.deliveries if start <= at_time <= end]
    failures = [failure for viewer in viewers for failure in viewer.failures if start <= failure[2].finished_at <= end]
    lags = [lag for viewer in viewers for at_time, lag, _ in viewer.playlist_lags if start <= at_time <= end]
    return {
        "parts": len(delays_s),
        "over_1_s": sum(delay_s > 1 for delay_s in delays_s),
        "max_delay_s": round(max(delays_s, default=0), 2),
        "max_lag": max(lags, default=None),
        "failures": len(failures),
        "first_failure": f"{failures[0][2].sent_at:.2f} {failures[0][0]} {failures[0][1]} {failures[0][2].describe()}"
        if failures
        else None,
    }


def require_uninterrupted_playback(cluster, viewers, label: str, start: float, end=float("inf")) -> None:
    """For viewers whose edge is healthy and has a path: no refusal, and no part later than 4 part durations."""
    summary = summarize_viewers(viewers, start, end)
    log_event(f"{label}: {summary}")
    if summary["failures"] or summary["max_delay_s"] > 4 * PART_DURATION_S + 0.05 or not summary["parts"]:
        cluster.add_violation("interruption", f"{label}: {summary}")


async def read_back_parts(publisher: Publisher, edge: str, max_age_s=float("inf"), sample_count=None) -> int:
    """Fetches acknowledged parts, retrying each for 3 s. Returns the number that were not fetchable."""
    cluster = publisher.cluster
    uploads = [upload for track in publisher.uploads.values() for upload in track.values() if upload.acknowledged_at]
    uploads = [upload for upload in uploads if get_time() - upload.acknowledged_at < max_age_s]
    uploads = random.sample(uploads, min(sample_count or len(uploads), len(uploads)))
    total_count, failures = len(uploads), []

    async def read_uploads() -> None:
        client = Client(cluster, cluster.ports[edge] + 1)
        while uploads:
            upload, deadline = uploads.pop(), get_time() + 3
            while not check_media(
                cluster, edge, upload.location, response := await client.send_request(upload.location), upload.body
            ):
                if get_time() > deadline or response.status == 404:
                    failures.append(f"{upload.location} {response.describe()}")
                    break
                await asyncio.sleep(0.2)
        client.close()

    await asyncio.gather(*(read_uploads() for _ in range(16)))
    cluster.counts["parts read back"] += total_count
    if failures:
        cluster.add_violation(
            "unfetchable", f"{len(failures)} of {total_count} acknowledged parts at {edge}, for example {failures[0]}"
        )
    return len(failures)


async def empty_caches(cluster: Cluster) -> None:
    cluster.restart_nodes(cluster.shields + cluster.edges, wipe=True)
    await cluster.wait_until_ready(cluster.shields + cluster.edges, 5)


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the steal ticks and all ticks of the CPUs in this process's affinity mask."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = [
        list(map(int, line.split()[1:9]))
        for line in Path("/proc/stat").read_text().splitlines()
        if line.split()[0] in names
    ]
    return sum(row[7] for row in rows), sum(map(sum, rows))


def run_audit(run_scenario, start_cluster=True, **cluster_options) -> None:
    """Runs `run_scenario(cluster)`. The exit status is 1 after a violation, and 2 after a set-up error."""
    cluster = Cluster(**cluster_options)

    async def run_with_cluster() -> None:
        try:
            if start_cluster:
                await cluster.start()
            await run_scenario(cluster)
        finally:
            cluster.close()

    steal_before, total_before = read_cpu_ticks()
    try:
        asyncio.run(run_with_cluster())
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    steal_after, total_after = read_cpu_ticks()
    steal_percent = 100 * (steal_after - steal_before) / max(1, total_after - total_before)
    print(f"steal ticks {steal_before} -> {steal_after} ({steal_percent:.2f}%); checked {dict(cluster.counts)}")
    print(f"violations {dict(collections.Counter(kind for kind, _ in cluster.violations))}")
    sys.exit(1 if cluster.violations else 0)
