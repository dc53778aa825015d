"""A deployment as docs/deployment.md creates it, with one loopback address and one directory per host.

Environment variables:
  LIVETIER         path of the binary (default target/release/livetier)
  AUDIT_BASE_PORT  first of 200 loopback ports (default 11000)
  AUDIT_OUTPUT     directory that keeps the configuration and the logs (default: temporary, removed)
"""

from __future__ import annotations

import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from dataclasses import dataclass
from pathlib import Path

from preconditions import add_precondition

BINARY = os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))
BASE_PORT = int(os.environ.get("AUDIT_BASE_PORT", "11000"))
IS_CONTROL = "--control" in sys.argv
CONFIG_ARGUMENTS = ("--config", "cluster/livetier.toml")
ORIGINS = ["origin-1", "origin-2", "origin-3"]
START_TIME = time.monotonic()


class SetupError(Exception):
    """A precondition of the scenario does not hold."""


def get_time() -> float:
    return time.monotonic() - START_TIME


def log_event(message: str) -> None:
    print(f"{get_time():7.2f} {message}", flush=True)


def require_condition(condition, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(predicate, timeout_s: float) -> bool:
    deadline = get_time() + timeout_s
    while get_time() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False


@dataclass
class Response:
    status: int  # 0 means that no complete response arrived.
    headers: dict
    body: bytes


def send_request(host, port, path, method="GET", body=None, token=None, timeout_s=3.0, headers=None) -> Response:
    connection = http.client.HTTPConnection(host, port, timeout=timeout_s)
    try:
        connection.request(
            method, path, body, (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {})
        )
        reply = connection.getresponse()
        if headers := add_precondition(headers, reply.status, reply.headers):
            return send_request(host, port, path, method, body, token, timeout_s, headers)
        return Response(reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read())
    except (OSError, http.client.HTTPException) as error:
        return Response(0, {}, repr(error).encode())
    finally:
        connection.close()


@dataclass
class Node:
    name: str
    host: str
    base_port: int
    options: str = ""

    def format_line(self) -> str:
        return f"{self.name} {self.name.split('-')[0]} {self.host} base_port={self.base_port} {self.options}\n"


class Deployment:
    """`directory` is the operator's working directory. `machines/HOST` is /etc/livetier of each host."""

    def __init__(self, shield_count=1, edge_count=1, has_gateway=False) -> None:
        self.is_temporary = "AUDIT_OUTPUT" not in os.environ
        self.directory = Path(tempfile.mkdtemp(prefix="livetier-operator-", dir=os.environ.get("AUDIT_OUTPUT")))
        self.config_path = self.directory / "cluster/livetier.toml"
        self.nodes: dict[str, Node] = {}
        self.processes: dict[str, subprocess.Popen] = {}
        self.binaries: dict[str, str] = {}
        self.environment: dict[str, str] = {}
        self.address_count = 0
        for name in ORIGINS + ["gateway-1"] * has_gateway + [f"shield-{index + 1}" for index in range(shield_count)]:
            self.nodes[name] = self.allocate_node(name)
        for index in range(edge_count):
            self.nodes[f"edge-{index + 1}"] = self.allocate_node(f"edge-{index + 1}", f"provider={'ab'[index % 2]}")

    def allocate_node(self, name: str, options="") -> Node:
        self.address_count += 1
        require_condition(self.address_count <= 40, "the deployment needs more than 200 ports")
        return Node(name, f"127.0.1.{self.address_count}", BASE_PORT + 5 * (self.address_count - 1), options)

    def run_command(self, *arguments, is_checked=True, binary=None) -> subprocess.CompletedProcess:
        result = subprocess.run(
            [binary or self.binaries.get("operator", BINARY), *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=60,
            env={**os.environ, **self.environment},
            check=False,
        )
        require_condition(
            result.returncode == 0 or not is_checked, f"{arguments} exited with {result.returncode}: {result.stderr}"
        )
        return result

    def run_init(self, *arguments, is_checked=True) -> subprocess.CompletedProcess:
        (self.directory / "hosts.txt").write_text("".join(node.format_line() for node in self.nodes.values()))
        return self.run_command("init", "hosts.txt", "--output-dir", "cluster", *arguments, is_checked=is_checked)

    def get_machine_directory(self, node: Node) -> Path:
        return self.directory / "machines" / node.host

    def distribute_files(self, excluded_name=None) -> None:
        """Replaces each changed file atomically and deletes none, as `rsync -a` does."""
        for node in (node for node in self.nodes.values() if node.name != excluded_name):
            source = self.directory / "cluster/hosts" / node.host
            for path in sorted(path for path in source.rglob("*") if path.is_file()):
                target = self.get_machine_directory(node) / path.relative_to(source)
                if not target.exists() or target.read_bytes() != path.read_bytes():
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copy2(path, f"{target}.new")
                    os.replace(f"{target}.new", target)

    def apply_changes(self, *arguments, delay_s=2.5) -> None:
        """The "apply" step of docs/security.md, and then the time for the nodes to reload."""
        self.run_init(*arguments)
        self.distribute_files()
        time.sleep(delay_s)

    def append_settings(self, text: str) -> None:
        self.config_path.write_text(f"{self.config_path.read_text()}\n{text}\n")

    def start_cluster(self, edge_settings="") -> None:
        self.run_init()
        self.append_settings(f"[edge]\nthreads = 1\n{edge_settings}")
        if "protected_streams" in edge_settings:
            self.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
        self.apply_changes(delay_s=0)
        for node in self.nodes.values():
            self.start_node(node)
        self.require_ready()

    def start_process(self, key: str, command: list) -> None:
        with open(self.directory / f"{key}.log", "ab") as log_file:
            self.processes[key] = subprocess.Popen(
                command,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **self.environment},
            )

    def start_node(self, node: Node) -> None:
        config_path = self.get_machine_directory(node) / "livetier.toml"
        self.start_process(
            f"{node.name}@{node.host}",
            [self.binaries.get(node.name, BINARY), "node", "--config", config_path, "--name", node.name],
        )

    def get_process(self, node: Node) -> subprocess.Popen:
        return self.processes[f"{node.name}@{node.host}"]

    def stop_node(self, node: Node, signal_number=signal.SIGKILL) -> None:
        process = self.get_process(node)
        process.send_signal(signal_number)
        process.wait(70)

    def restart_node(self, node: Node) -> None:
        self.stop_node(node, signal.SIGTERM)
        self.start_node(node)
        require_condition(
            wait_until(lambda: self.is_ready(node), 30), f"{node.name} is not ready 30 s after its restart"
        )

    def is_ready(self, node: Node) -> bool:
        return send_request(node.host, node.base_port + 4, "/readyz", timeout_s=1).status == 200

    def require_ready(self, timeout_s=30) -> None:
        is_ready = wait_until(lambda: all(map(self.is_ready, self.nodes.values())), timeout_s)
        require_condition(is_ready, f"the nodes are not ready after {timeout_s} s")

    def get_status(self, node: Node) -> dict:
        response = send_request(node.host, node.base_port + 4, "/v1/status")
        return json.loads(response.body) if response.status == 200 else {}

    def get_metrics(self, node: Node) -> dict[str, float]:
        text = send_request(node.host, node.base_port + 4, "/metrics").body.decode()
        return {key: float(value) for key, value in re.findall(r"^livetier_(\S+) (\S+)$", text, re.MULTILINE)}

    def find_leader(self) -> Node:
        leaders = [self.nodes[name] for name in ORIGINS if self.get_metrics(self.nodes[name]).get("origin_is_leader")]
        require_condition(leaders, "no origin is the leader")
        return leaders[0]

    def read_token(self, scope: str) -> str:
        return (self.directory / f"cluster/secrets/{scope}.token").read_text().strip()

    def send_cleartext(self, name: str, path: str, **options) -> Response:
        return send_request("127.0.0.1", self.nodes[name].base_port + 1, path, **options)

    def replace_origin(self, name: str) -> Node:
        """Follows docs/origin.md for a stopped origin. Returns the entry of the previous machine."""
        previous, node = self.nodes[name], self.allocate_node(name)
        self.run_command("replace-origin", name, node.host, f"base_port={node.base_port}", *CONFIG_ARGUMENTS)
        self.nodes[name] = node
        self.distribute_files()
        self.start_node(node)
        require_condition(wait_until(lambda: self.is_ready(node), 30), f"the new {name} is not ready after 30 s")
        log_event(f"{name} moved from {previous.host} to {node.host} and is ready")
        return previous

    def start_encoder(self, stream: str, token: str, is_single_request=False) -> None:
        """Sends one audio track to gateway-1 in one of the two forms of docs/encoders.md."""
        require_condition(shutil.which("ffmpeg"), "ffmpeg is not installed")
        url = f"http://127.0.0.1:{self.nodes['gateway-1'].base_port + 1}/v1/cmaf/{stream}"
        command = [
            "ffmpeg",
            "-nostdin",
            "-v",
            "warning",
            "-re",
            "-f",
            "lavfi",
            "-i",
            "sine=r=48000",
            "-t",
            "300",
            "-c:a",
            "aac",
        ]
        if is_single_request:
            command += [
                "-f",
                "mp4",
                "-frag_duration",
                "333000",
                "-method",
                "POST",
                "-auth_type",
                "basic",
                "-movflags",
                "+cmaf+empty_moov+delay_moov+default_base_moof",
            ]
            command += [url.replace("//", f"//encoder:{token}@") + "/audio.mp4"]
        else:
            command += [
                "-f",
                "dash",
                "-streaming",
                "1",
                "-ldash",
                "1",
                "-seg_duration",
                "2",
                "-frag_type",
                "duration",
                "-frag_duration",
                "0.333",
                "-use_timeline",
                "0",
                "-format_options",
                "movflags=+cmaf",
                "-method",
                "PUT",
                "-ignore_io_errors",
                "1",
            ]
            command += ["-http_opts", f"headers='Authorization: Bearer {token}'", f"{url}/manifest.mpd"]
        self.start_process(f"encoder-{stream}", command)

    def get_live_position(self, stream: str) -> tuple[int, int] | None:
        """Returns (next_msn, next_part) of the first track, from any origin that answers."""
        for name in ORIGINS:
            response = self.send_cleartext(name, f"/v1/streams/{stream}", token=self.read_token("admin"))
            if response.status == 200:
                track = json.loads(response.body)["tracks"][0]
                return track["next_msn"], track["next_part"]
        return None

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
        if self.is_temporary:
            shutil.rmtree(self.directory, ignore_errors=True)


class Publisher:
    """Publishes one track of random parts in real time, and repeats a part on the next origin until it commits."""

    def __init__(self, deployment: Deployment, stream="final") -> None:
        self.deployment, self.stream, self.token = deployment, stream, deployment.read_token("ingest")
        self.parts: dict[str, bytes] = {}  # Location -> body
        self.acknowledgement_times: list[float] = []
        self.rejections: list[Response] = []
        self.origin_order = list(ORIGINS)
        self.is_stopping = False
        track = {"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}
        definition = {"target_duration_s": 2, "part_target_s": 0.334, "tracks": [track]}
        for suffix, body in (("", json.dumps(definition)), ("/tracks/v0/init", random.randbytes(700))):
            response = self.send_ingest(suffix, body)
            require_condition(response.status in (200, 201), f"PUT {stream}{suffix} got {response}")
        self.thread = threading.Thread(target=self.publish_parts, daemon=True)
        self.thread.start()

    def send_ingest(self, suffix: str, body) -> Response:
        response, deadline = Response(0, {}, b""), get_time() + 300
        while not self.is_stopping and get_time() < deadline:
            path = f"/v1/streams/{self.stream}{suffix}"
            response = self.deployment.send_cleartext(
                self.origin_order[0], path, method="PUT", body=body, token=self.token, timeout_s=1
            )
            if response.status not in (0, 503):
                break
            self.origin_order.append(self.origin_order.pop(0))
            time.sleep(0.02)
        return response

    def publish_parts(self) -> None:
        for position in range(3000):
            (msn, part), body = divmod(position, 6), random.randbytes(4000)
            query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == 5)}"
            response = self.send_ingest(f"/tracks/v0/parts/{msn}/{part}?{query}", body)
            if response.status not in (200, 201):
                self.rejections += [response] * (not self.is_stopping)
                return
            self.parts[response.headers["location"]] = body
            self.acknowledgement_times.append(get_time())
            time.sleep(1 / 3)

    def stop(self) -> None:
        self.is_stopping = True
        self.thread.join()

    def get_longest_pause_s(self, start: float) -> float:
        times = [start] + [at_time for at_time in self.acknowledgement_times if at_time > start] + [get_time()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    def count_unfetchable_parts(self, edge="edge-1", query="") -> int:
        """Each part may take 3 s of retries."""
        deadline = get_time() + 3

        def is_fetchable(path, body):
            while (response := self.deployment.send_cleartext(edge, path + query)).status in (
                0,
                503,
            ) and get_time() < deadline:
                time.sleep(0.1)
            return response.status == 200 and response.body == body

        return sum(not is_fetchable(path, body) for path, body in list(self.parts.items()))


def run_case(find_violations, **options) -> None:
    """Exits with 1 if `find_violations(deployment)` returns any, with 0 if none, and with 2 after a set-up error."""
    deployment = Deployment(**options)
    try:
        violations = find_violations(deployment)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    finally:
        deployment.close()
    for violation in violations:
        print(f"VIOLATION: {violation}")
    print("failed" if violations else "passed")
    sys.exit(1 if violations else 0)
