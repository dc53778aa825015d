"""Controls a cluster through `livetier up`, cluster.json and signals only."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .client import Client, Http1Client, Http2Client, Http10Client, Response

PROTOCOLS = ("http1", "http2", "https1")


@dataclass
class Node:
    name: str
    role: str
    pid: int
    admin_url: str
    data_dir: str
    command: list[str]
    region: str
    provider: str | None = None
    url: str = ""
    http_url: str = ""

    def is_running(self) -> bool:
        """Whether any thread remains. A zombie holds no socket or file."""
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return False
        return "State:\tZ" not in status or "Threads:\t1\n" not in status

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            if self.is_running():
                os.kill(self.pid, signal_number)

    def list_files(self) -> list[Path]:
        return sorted(path for path in Path(self.data_dir).rglob("*") if path.is_file() and path.stat().st_size)

    def wipe_data(self) -> None:
        shutil.rmtree(self.data_dir, ignore_errors=True)


class Cluster:
    def __init__(self, program: str, state_directory: Path, base_port: int) -> None:
        self.program = program
        # Whether the cases must pass however slow the machine is.
        self.is_untimed = False
        self.state_directory = state_directory
        self.base_port = base_port
        self.description_path = state_directory / "cluster.json"
        self.nodes: list[Node] = []
        self.ca_certificate = self.ingest_token = self.admin_token = ""
        self.supervisor: subprocess.Popen[bytes] | None = None
        self._children: list[subprocess.Popen[bytes]] = []
        self._clients: list[Client] = []

    @property
    def origins(self) -> list[Node]:
        return self.select_nodes("origin")

    @property
    def shields(self) -> list[Node]:
        return self.select_nodes("shield")

    @property
    def edges(self) -> list[Node]:
        return self.select_nodes("edge")

    def select_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    async def start(self, flags: str = "--no-demo --edge-threads 2") -> None:
        self.state_directory.mkdir(parents=True, exist_ok=True)
        location = ["--state-dir", str(self.state_directory), "--base-port", str(self.base_port)]
        self.description_path.unlink(missing_ok=True)
        supervisor = self.supervisor = self._spawn_process([self.program, "up", *location, *flags.split()], "up")
        await wait_until(lambda: self.description_path.exists() or supervisor.poll() is not None, "cluster.json")
        if supervisor.returncode is not None:
            raise RuntimeError(f"up exited: {(self.state_directory / 'up.log').read_text()[-500:]}")
        description = json.loads(self.description_path.read_text())
        self.ca_certificate = description["ca_certificate"]
        self.ingest_token = description["ingest_token"]
        self.admin_token = description["admin_token"]
        self.nodes = [
            Node(**{key: value for key, value in entry.items() if key in Node.__dataclass_fields__})
            for entry in description["nodes"]
        ]

    async def stop(self, signal_number: int = signal.SIGTERM) -> int:
        """Signals `up`, and returns its exit status."""
        supervisor, self.supervisor = self.supervisor, None
        if not supervisor:
            return 0
        supervisor.send_signal(signal_number)
        await wait_until(lambda: supervisor.poll() is not None, "the exit of up")
        return supervisor.returncode

    async def close(self) -> None:
        for client in self._clients:
            client.close()
        await self.stop()
        for child in self._children:
            child.kill()
            child.wait()
        # Lets link proxies finish the connections that were accepted last.
        await asyncio.sleep(0.1)

    def add_settings(self, text: str) -> None:
        """Appends TOML tables to the configuration. They apply at each node's next start."""
        with (self.state_directory / "livetier.toml").open("a") as configuration:
            configuration.write(f"\n{text}\n")

    def add_table_settings(self, table: str, text: str) -> None:
        """Like `add_settings`, for a `table` that the configuration already has."""
        path = self.state_directory / "livetier.toml"
        path.write_text(path.read_text().replace(f"[{table}]\n", f"[{table}]\n{text}\n"))

    def connect(self, node: Node, protocol: str = "http1") -> Client:
        """Returns a new client. `protocol` is one of PROTOCOLS, "http10" or "admin"."""
        url = {"http1": node.http_url, "http10": node.http_url, "admin": node.admin_url}.get(protocol, node.url)
        return self.connect_url(url, protocol)

    def connect_url(self, url: str, protocol: str = "http1") -> Client:
        client_class = {"http2": Http2Client, "http10": Http10Client}.get(protocol, Http1Client)
        self._clients.append(client_class(url, self.ca_certificate))
        self._clients[-1].repeats_refusals = self.is_untimed
        return self._clients[-1]

    async def kill_nodes(self, *nodes: Node, signal_number: int = signal.SIGKILL) -> None:
        for node in nodes:
            node.send_signal(signal_number)
        await wait_until(lambda: not any(node.is_running() for node in nodes), "the exit of nodes")
        for node in nodes:
            node.pid = 0

    def start_nodes(self, *nodes: Node) -> None:
        for node in nodes:
            node.pid = self._spawn_process(node.command, node.name).pid

    async def wait_until_ready(self, *nodes: Node) -> None:
        timeout_s = 300 if self.is_untimed else 30
        for node in nodes:
            client = self.connect(node, "admin")
            response = await retry_request(partial(client.get, "/readyz"), timeout_s)
            client.close()
            if not response.succeeded:
                raise TimeoutError(f"{node.name} is not ready after {timeout_s} s: {response}")

    async def replace_nodes(self, *nodes: Node) -> None:
        """Restarts `nodes` with empty data directories, without waiting for readiness."""
        await self.kill_nodes(*nodes)
        for node in nodes:
            node.wipe_data()
        self.start_nodes(*nodes)

    async def read_metrics(self, node: Node) -> dict[str, float]:
        client = self.connect(node, "admin")
        response = await client.send_request("GET", "/metrics", timeout_s=3)
        client.close()
        samples = [line.rpartition(" ") for line in response.body.decode().splitlines() if line and line[0] != "#"]
        return {name: float(value) for name, _, value in samples}

    async def sort_origins(self) -> list[Node]:
        """Returns the origins with the leader first. It selects fault targets, and is not evidence."""
        metrics = {node.name: await self.read_metrics(node) for node in self.origins}
        return sorted(self.origins, key=lambda node: -metrics[node.name].get("livetier_origin_is_leader", 0))

    async def run_command(self, *arguments: str, timeout_s: float = 60) -> subprocess.CompletedProcess[str]:
        return await asyncio.to_thread(
            lambda: subprocess.run(
                [self.program, *arguments],
                capture_output=True,
                text=True,
                timeout=timeout_s,
                cwd=self.state_directory,
                check=False,
            )
        )

    def _spawn_process(self, command: list[str], log_name: str) -> subprocess.Popen[bytes]:
        with (self.state_directory / f"{log_name}.log").open("ab") as log:
            self._children.append(subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/"))
        return self._children[-1]


async def wait_until(condition: Callable[[], bool], description: str, timeout_s: float = 90) -> None:
    deadline = time.time() + timeout_s
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"waited {timeout_s} s for {description}")
        await asyncio.sleep(0.01)


async def retry_request(send: Callable[[], Awaitable[Response]], timeout_s: float) -> Response:
    """Repeats `send` after a 503 or a transport error, until `timeout_s` has passed."""
    deadline = time.time() + timeout_s
    while True:
        response = await send()
        if (response.complete and response.status != 503) or time.time() > deadline:
            return response
        await asyncio.sleep(0.03)
