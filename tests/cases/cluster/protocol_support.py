"""A loopback cluster and blocking clients for the scripts about HTTP, TLS and access control.

Environment variables:
  LIVETIER         path of the binary (default target/release/livetier)
  AUDIT_BASE_PORT  first of 40 loopback ports (default 11000)
"""

from __future__ import annotations

import http.client
import json
import os
import random
import re
import shutil
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from preconditions import add_precondition

BINARY = os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))
BASE_PORT = int(os.environ.get("AUDIT_BASE_PORT", "11000"))
HOST = "127.0.0.1"
IS_CONTROL = "--control" in sys.argv
PARTS_PER_SEGMENT = 6
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
DATA, HEADERS, RST_STREAM, SETTINGS, PING, GOAWAY, WINDOW_UPDATE, CONTINUATION = 0, 1, 3, 4, 6, 7, 8, 9
END_STREAM, END_HEADERS = 1, 4
START_TIME = time.monotonic()


def log_event(message: str) -> None:
    print(f"{time.monotonic() - START_TIME:7.2f} {message}", flush=True)


def wait_until(predicate, timeout_s: float, interval_s: float = 0.1) -> bool:
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if predicate():
            return True
        time.sleep(interval_s)
    return False


def require_setup(condition, message: str) -> None:
    if not condition:
        raise RuntimeError(f"set-up error: {message}")


def send_request(port: int, path: str, method="GET", body=None, headers=None, timeout_s=10.0):
    """Sends one cleartext HTTP/1.1 request. Returns (status, headers, body); status 0 is a transport error."""
    connection = http.client.HTTPConnection(HOST, port, timeout=timeout_s)
    try:
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        if headers := add_precondition(headers, response.status, response.headers):
            return send_request(port, path, method, body, headers, timeout_s)
        return response.status, response.headers, response.read()
    except (OSError, http.client.HTTPException):
        return 0, {}, b""
    finally:
        connection.close()


def encode_frame(kind: int, flags: int, stream_id: int, payload: bytes = b"") -> bytes:
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream_id.to_bytes(4, "big") + payload


def encode_request_block(path: str) -> bytes:
    """Returns the HPACK block of `GET path` without dynamic table entries. `path` has under 127 bytes."""
    return b"\x82\x87\x04" + bytes([len(path)]) + path.encode() + b"\x01" + bytes([len(HOST)]) + HOST.encode()


def encode_http2_start(window_bytes: int = 32 << 20) -> bytes:
    """Returns the preface, with `window_bytes` as the stream window and a connection window of 1 GiB."""
    settings = encode_frame(SETTINGS, 0, 0, struct.pack(">HI", 4, window_bytes))
    return HTTP2_PREFACE + settings + encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))


class Cluster:
    """Three origins, one shield, one edge with one thread and one gateway, as child processes."""

    NAMES = ["origin-1", "origin-2", "origin-3", "shield-1", "edge-1", "gateway-1"]

    def __init__(self) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="livetier-protocol-"))
        self.config_path = self.directory / "livetier.toml"
        self.processes: dict[str, subprocess.Popen] = {}

    def get_port(self, name: str, listener: str) -> int:
        return (
            BASE_PORT
            + 5 * self.NAMES.index(name)
            + ["https", "http", "internal", "replication", "admin"].index(listener)
        )

    def run_command(self, *arguments: str) -> str:
        return subprocess.run(
            [BINARY, *arguments], cwd=self.directory, check=True, capture_output=True, text=True
        ).stdout

    def start_process(self, name: str, command: list[str]) -> subprocess.Popen:
        with open(self.directory / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file
            )
        return self.processes[name]

    def start(self) -> None:
        lines = [
            f"{name} {name.split('-')[0]} {HOST} base_port={self.get_port(name, 'https')}{' provider=a' * (name == 'edge-1')}\n"
            for name in self.NAMES
        ]
        (self.directory / "hosts.txt").write_text("".join(lines))
        self.run_command("init", "hosts.txt", "--output-dir", ".")
        self.config_path.write_text(self.config_path.read_text() + "\n[edge]\nthreads = 1\n")
        self.ingest_token = (self.directory / "secrets/ingest.token").read_text().strip()
        for name in self.NAMES:
            self.start_process(name, [BINARY, "node", "--config", str(self.config_path), "--name", name])
        is_ready = wait_until(
            lambda: all(send_request(self.get_port(name, "admin"), "/readyz")[0] == 200 for name in self.NAMES), 30
        )
        require_setup(is_ready, "the nodes are not ready after 30 s")

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def create_tls_context(self, protocol: str) -> ssl.SSLContext:
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        context.set_alpn_protocols([protocol])
        return context

    def open_socket(self, name: str, tls_context=None, receive_buffer_bytes=None, segment_bytes=None) -> socket.socket:
        """Connects to the `https` listener of `name` if there is a `tls_context`, and else to its `http` listener."""
        connection = socket.socket()
        if receive_buffer_bytes:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        if segment_bytes:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, segment_bytes)
        connection.settimeout(10)
        connection.connect((HOST, self.get_port(name, "https" if tls_context else "http")))
        return tls_context.wrap_socket(connection, server_hostname=HOST) if tls_context else connection

    def send_ingest(self, suffix: str, method="PUT", body=None):
        headers = {"Authorization": f"Bearer {self.ingest_token}"}
        return send_request(self.get_port("origin-1", "http"), f"/v1/streams/{suffix}", method, body, headers)

    def fetch_from_edge(self, path: str, headers=None):
        return send_request(self.get_port("edge-1", "http"), path, headers=headers)

    def sum_metric(self, name: str, metric: str) -> float:
        text = send_request(self.get_port(name, "admin"), "/metrics")[2].decode()
        return sum(map(float, re.findall(rf"^livetier_{metric}(?:\{{.*\}})? (\S+)$", text, re.MULTILINE)))

    def start_long_request_encoder(self, stream: str, token: str, scheme: str = "http") -> subprocess.Popen:
        """Starts ffmpeg with one long request for its video track, as docs/encoders.md shows."""
        require_setup(shutil.which("ffmpeg"), "ffmpeg is not installed")
        url = f"{scheme}://encoder:{token}@{HOST}:{self.get_port('gateway-1', scheme)}/v1/cmaf/{stream}/video.mp4"
        command = [
            "ffmpeg",
            "-nostats",
            "-re",
            "-f",
            "lavfi",
            "-i",
            "testsrc2=s=320x180:r=30",
            "-t",
            "300",
            "-c:v",
            "libx264",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
            "-g",
            "60",
            "-sc_threshold",
            "0",
            "-f",
            "mp4",
            "-frag_duration",
            "333000",
            "-method",
            "POST",
            "-auth_type",
            "basic",
            "-movflags",
            "+cmaf+empty_moov+delay_moov+default_base_moof+frag_keyframe",
        ]
        return self.start_process(f"ffmpeg-{len(self.processes)}", [*command, url])

    def count_listed_parts(self, stream: str) -> int:
        """Returns the index of the preload hint of the first variant at the edge, or 0 if there is none."""
        status, _, body = self.fetch_from_edge(f"/live/{stream}/master.m3u8")
        if status != 200:
            return 0
        playlist = self.fetch_from_edge(f"/live/{stream}/{body.decode().splitlines()[-1]}")[2]
        match = re.search(rb'PRELOAD-HINT.*URI="p(\d+)', playlist)
        return int(match[1]) if match else 0


class Stream:
    """The stream `final`, with one video track of random parts and 2 s segments."""

    def __init__(self, cluster: Cluster, part_bytes: int) -> None:
        self.cluster, self.part_bytes, self.parts = cluster, part_bytes, []
        track = {"name": "v0", "kind": "video", "bandwidth": 24 * part_bytes, "codecs": "avc1.64001e"}
        definition = {
            "target_duration_s": 2,
            "part_target_s": 0.334,
            "segment_duration_us": 2_000_000,
            "tracks": [track],
        }
        require_setup(cluster.send_ingest("final", body=json.dumps(definition))[0] == 201, "the stream was not created")
        require_setup(
            cluster.send_ingest("final/tracks/v0/init", body=bytes(700))[0] // 100 == 2,
            "the initialization section was refused",
        )
        self.track_path = f"/live/final/{json.loads(cluster.send_ingest('final', 'GET')[2])['epoch']}/v0/"

    def publish_parts(self, count: int) -> None:
        for _ in range(count):
            msn, part = divmod(len(self.parts), PARTS_PER_SEGMENT)
            self.parts.append(random.randbytes(self.part_bytes))
            query = f"duration_us={333_334 if part < 2 else 333_333}&independent={int(part == 0)}&last={int(part == 5)}"
            status = self.cluster.send_ingest(f"final/tracks/v0/parts/{msn}/{part}?{query}", body=self.parts[-1])[0]
            require_setup(status == 201, f"part {msn}/{part} got status {status}")

    def wait_until_listed(self) -> None:
        require_setup(
            wait_until(lambda: self.cluster.count_listed_parts("final") == len(self.parts), 20),
            "the edge lists too few parts",
        )

    def get_segment_body(self, msn: int) -> bytes:
        return b"".join(self.parts[PARTS_PER_SEGMENT * msn : PARTS_PER_SEGMENT * (msn + 1)])


def run_case(find_violations) -> None:
    """Exits with 1 if `find_violations(cluster)` returns any message, with 0 if none, and with 2 after a set-up error."""
    cluster = Cluster()
    try:
        cluster.start()
        violations = find_violations(cluster)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    finally:
        cluster.close()
    for violation in violations:
        log_event(f"VIOLATION: {violation}")
    log_event(f"violation_count={len(violations)}")
    sys.exit(1 if violations else 0)
