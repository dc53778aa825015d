"""A local cluster, a response-rewriting HTTP/1.1 proxy, and wrappers for `fleet`, `check` and `scenario`.

Environment variables:
  LIVETIER         path of the binary (default target/release/livetier)
  AUDIT_BASE_PORT  first of 40 loopback ports (default 11000)

`livetier scenario` chooses its own ports, so `run_scenario` starts it in a new network namespace.
"""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from dataclasses import dataclass, field
from pathlib import Path

BINARY = os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))
BASE_PORT = int(os.environ.get("AUDIT_BASE_PORT", "11000"))
IS_CONTROL = "--control" in sys.argv[1:]
HOST = "127.0.0.1"
PROXY_PORT = BASE_PORT + 30
STREAM = "final"
MASTER_PATH = f"/live/{STREAM}/master.m3u8"
START_TIMEOUT_S = 60


class SetupError(Exception):
    """The script could not produce its trigger."""


class VoidRun(Exception):
    """The test machine fell behind, so the run's times prove nothing."""


@dataclass
class Response:
    status: int
    body: bytes = b""
    headers: dict = field(default_factory=dict)
    # If set, Content-Length is that of `body`, but the connection closes after this many bytes.
    truncated_length: int | None = None


@dataclass
class Result:
    exit_status: int
    report: dict | None
    stderr: str

    def count_violations(self, *predicates: str) -> int:
        promises = self.report["promises"] if self.report else []
        return sum(promise["violation_count"] for promise in promises if promise["id"] in predicates)

    def get_promise(self, predicate: str) -> dict:
        return next(promise for promise in self.report["promises"] if promise["id"] == predicate)

    def is_rejected(self, *predicates: str) -> bool:
        """Whether the command refused the input, listed a failure, or found a violation of `predicates`."""
        return self.report is None or bool(self.report["failures"]) or self.count_violations(*predicates) > 0

    def describe(self) -> str:
        if not self.report:
            return f"exit status {self.exit_status}: {self.stderr.strip()[-300:]}"
        promises = [promise for promise in self.report["promises"] if promise["id"] < "P4b" and promise["id"][0] == "P"]
        statuses = " ".join(f"{promise['id']}={promise['status']}" for promise in promises)
        gates = [gate["metric"] for gate in self.report["gates"] if gate["required"] and gate["status"] != "passed"]
        lines = [
            (
                f"exit status {self.exit_status}, verdict {self.report['verdict']}, missed gates {gates}, "
                f"failures {self.report['failures']}"
            ),
            f"  {statuses}",
        ]
        lines += [
            f"  {promise['violation_count']} x {promise['proofs'][0]['text'].splitlines()[0][:200]}"
            for promise in promises
            if promise["proofs"]
        ]
        return "\n".join(lines)


def wait_until(predicate, timeout_s: float, description: str) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise SetupError(f"timeout after {timeout_s} s: {description}")
        time.sleep(0.05)


def stop_process(process: subprocess.Popen) -> None:
    if process.poll() is None:
        process.terminate()
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def parse_result(exit_status: int, stdout: str, stderr: str) -> Result:
    return Result(exit_status, json.loads(stdout) if stdout.lstrip().startswith("{") else None, stderr)


def run_command(*arguments, timeout_s=100) -> Result:
    command = [BINARY, *map(str, arguments), "--json"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)
    result = parse_result(process.returncode, process.stdout, process.stderr)
    print(f"livetier {arguments[0]}: {result.describe()}", flush=True)
    return result


def run_scenario(directory: Path, text: str, *arguments, on_start=lambda process: None, timeout_s=180) -> Result:
    """Runs the scenario `text`. `on_start` is called with the harness's process."""
    path, stdout_path, stderr_path = (directory / name for name in ("scenario.toml", "stdout", "stderr"))
    path.write_text(text)
    prefix = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$0" "$@"']
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        raise SetupError("cannot create a network namespace")
    command = [*prefix, BINARY, "scenario", path, "--output-dir", directory / "output", "--json", *arguments]
    with open(stdout_path, "w") as stdout, open(stderr_path, "w") as stderr:
        process = subprocess.Popen(command, stdout=stdout, stderr=stderr)
    try:
        on_start(process)
        process.wait(timeout_s)
    finally:
        stop_process(process)
    result = parse_result(process.returncode, stdout_path.read_text(), stderr_path.read_text())
    print(f"livetier scenario: {result.describe()}", flush=True)
    return result


def list_children(pid: int) -> dict[int, list[str]]:
    """Returns the command line of each child of the process `pid`."""
    children = {}
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child_pid in path.read_text().split():
                children[int(child_pid)] = Path(f"/proc/{child_pid}/cmdline").read_text().split("\0")
    return children


def is_part(target: str) -> bool:
    return re.search(r"/p[^/]*\.m4s", target) is not None


def is_segment(target: str) -> bool:
    return re.search(r"/s\d+\.m4s", target) is not None


def is_media_playlist(target: str) -> bool:
    return re.search(r"/[av]\d+/\w+\.m3u8", target) is not None


class Cluster:
    """`livetier up` with one shield and one edge. The output of all clients goes to `run_directory`."""

    def __init__(self, directory: Path, stack: contextlib.ExitStack) -> None:
        self.directory, self.stack = directory, stack
        self.state_directory, self.run_directory = directory / "state", directory / "run"
        self.start_nodes()

    def start_nodes(self) -> None:
        self.process = self.start_process(
            "up",
            "--no-demo",
            "--shields",
            1,
            "--edges",
            1,
            "--edge-threads",
            1,
            "--state-dir",
            self.state_directory,
            "--base-port",
            BASE_PORT,
        )
        path = self.state_directory / "cluster.json"
        wait_until(path.exists, START_TIMEOUT_S, "the cluster is not ready")
        self.description = json.loads(path.read_text())
        self.nodes = {node["name"]: node for node in self.description["nodes"]}
        self.edge_port = int(self.nodes["edge-1"]["http_url"].rsplit(":", 1)[1])

    def start_process(self, *arguments) -> subprocess.Popen:
        with tempfile.NamedTemporaryFile(dir=self.directory, suffix=".log", delete=False) as log_file:
            process = subprocess.Popen([BINARY, *map(str, arguments)], stdout=log_file, stderr=log_file)
        process.log_path = Path(log_file.name)
        self.stack.callback(stop_process, process)
        return process

    def start_publisher(self, *arguments, stream=STREAM, video_kbps="400,800", prefill_s=10, is_recorded=True):
        output_arguments = ["--output-dir", self.run_directory] if is_recorded else []
        process = self.start_process(
            "publish",
            "--state-dir",
            self.state_directory,
            "--stream",
            stream,
            "--video-kbps",
            video_kbps,
            "--size-scale",
            0.05,
            "--prefill",
            prefill_s,
            "--duration",
            150,
            *output_arguments,
            *arguments,
        )
        wait_until(
            lambda: f"live: {stream}" in process.log_path.read_text(), START_TIMEOUT_S, "the publisher is not live"
        )
        time.sleep(1.5)
        return process

    def fetch(self, target: str) -> Response:
        """Returns the real edge's uncompressed response."""
        connection = http.client.HTTPConnection(HOST, self.edge_port, timeout=15)
        try:
            connection.request("GET", target)
            response = connection.getresponse()
            headers = {name: value for name, value in response.getheaders() if name.lower() == "retry-after"}
            return Response(response.status, response.read(), headers)
        finally:
            connection.close()

    def start_proxy(self, handle_request, port=PROXY_PORT) -> str:
        """Serves `handle_request(target)`, and returns the base URL. `None` closes the connection."""

        class Handler(socketserver.StreamRequestHandler):
            disable_nagle_algorithm = True

            def handle(self) -> None:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    while request_line := self.rfile.readline():
                        while self.rfile.readline().strip():
                            pass
                        if not (response := handle_request(request_line.split()[1].decode())):
                            return
                        headers = {"Content-Length": len(response.body), **response.headers}
                        lines = [
                            f"HTTP/1.1 {response.status} Status",
                            *(f"{name}: {value}" for name, value in headers.items()),
                        ]
                        self.wfile.write(
                            "\r\n".join([*lines, "", ""]).encode() + response.body[: response.truncated_length]
                        )
                        if response.truncated_length is not None:
                            return

        return self.start_server(Handler, port)

    def start_server(self, handler_class, port: int) -> str:
        class Server(socketserver.ThreadingTCPServer):
            allow_reuse_address, daemon_threads, request_queue_size = True, True, 128

        server = Server((HOST, port), handler_class)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.stack.callback(server.server_close)
        self.stack.callback(server.shutdown)
        return f"http://{HOST}:{port}"

    def start_ingest_proxy(self, is_dropping_replies: threading.Event) -> str:
        """Forwards TCP to origin-1, and returns the base URL. Replies are discarded while the event is set."""
        origin_port = int(self.nodes["origin-1"]["http_url"].rsplit(":", 1)[1])

        def forward_bytes(source, destination, is_reply: bool) -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    if not (is_reply and is_dropping_replies.is_set()):
                        destination.sendall(data)

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with socket.create_connection((HOST, origin_port)) as upstream:
                    threading.Thread(target=forward_bytes, args=(upstream, self.request, True), daemon=True).start()
                    forward_bytes(self.request, upstream, False)

        return self.start_server(Handler, PROXY_PORT + 9)

    def run_fleet(self, *arguments, duration_s=12, viewer_count=4) -> Result:
        return run_command(
            "fleet",
            *arguments,
            "--viewers",
            viewer_count,
            "--duration",
            duration_s,
            "--threads",
            1,
            "--output-dir",
            self.run_directory,
        )

    def run_void_fleet(self, *arguments, duration_s=12) -> None:
        """Pauses the fleet for 50 ms in every 500 ms, so that its lag at p99 is over 20 ms."""
        fleet = self.start_process(
            "fleet",
            *arguments,
            "--viewers",
            4,
            "--duration",
            duration_s,
            "--threads",
            1,
            "--output-dir",
            self.run_directory,
        )
        deadline = time.monotonic() + duration_s + START_TIMEOUT_S
        while fleet.poll() is None and time.monotonic() < deadline:
            fleet.send_signal(signal.SIGSTOP)
            time.sleep(0.05)
            fleet.send_signal(signal.SIGCONT)
            time.sleep(0.45)
        stop_process(fleet)

    def run_check(self, *arguments, edge_port=PROXY_PORT, extra_text="") -> Result:
        """Runs `check` with a run file that lists every node, and ends with `extra_text`."""
        nodes = [(f"origin-{index}", "origin") for index in (1, 2, 3)] + [("shield-1", "shield"), ("edge-1", "edge")]
        text = "".join(f'[[node]]\nname = "{name}"\nrole = "{role}"\n' for name, role in nodes)
        (self.run_directory / "run.toml").write_text(f'{text}addresses = ["{HOST}:{edge_port}"]\n{extra_text}')
        return run_command("check", self.run_directory, *arguments)


def create_refusing_handler(cluster: Cluster, refused_targets: list):
    """Returns a proxy handler that answers the first request for every tenth part with 503 and Retry-After."""

    def handle_request(target: str) -> Response:
        if is_part(target) and target.endswith("0.m4s") and target not in refused_targets:
            refused_targets.append(target)
            return Response(503, headers={"Retry-After": 1})
        return cluster.fetch(target)

    return handle_request


def require_trigger(count: int, description: str) -> None:
    print(f"{description}: {count}", flush=True)
    if count == 0 and not IS_CONTROL:
        raise SetupError(f"the trigger did not occur: {description} is 0")


def find_false_violation(*results: Result) -> str | None:
    """Judges a control with a correct proxy. Time limits are left out, because a busy machine can miss them."""
    if any(result.is_rejected("P1a", "P1b", "P1c", "P2a", "P2b", "P2c", "P2d") for result in results):
        return "the control has a violation"
    return None


def run_case(find_bug, has_cluster=True) -> None:
    """Exits with 1 if `find_bug` returns a description, with 0 if it returns None, with 3 for `VoidRun`, and else with 2."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with tempfile.TemporaryDirectory(prefix="livetier-audit-") as name, contextlib.ExitStack() as stack:
            description = find_bug(Cluster(Path(name), stack) if has_cluster else Path(name))
    except VoidRun as error:
        print(f"VOID: {error}")
        sys.exit(3)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {description}" if description else "OK")
    sys.exit(1 if description else 0)
