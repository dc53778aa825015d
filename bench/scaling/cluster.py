"""A cluster of processes on the loopback interface of a private network namespace."""

import json
import re
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FIRST_PORT = 2000
PORTS_PER_NODE = 5
HTTP_PORT_OFFSET = 1
INTERNAL_PORT_OFFSET = 2
ADMIN_PORT_OFFSET = 4
POOL = "auto"
READY_TIMEOUT_S = 120
START_BATCH_SIZE = 20
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Node:
    name: str
    region: str
    provider: str | None = None

    @property
    def role(self) -> str:
        return "edge" if self.provider else self.name.partition("-")[0]


@dataclass(frozen=True)
class Usage:
    """The means of a group of processes."""

    cpu_percent: float
    memory_kib: float


class Cluster:
    def __init__(self, program: Path, directory: Path, nodes: Sequence[Node]) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.program, self.directory, self.nodes = program, directory, nodes
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.ports = {
            node.name: FIRST_PORT + PORTS_PER_NODE * index
            for index, node in enumerate(nodes)
        }
        (directory / "hosts.txt").write_text("".join(map(self.format_host_line, nodes)))
        self.run_init(directory)
        self.config_path = directory / "livetier.toml"
        self.config_path.write_text(
            self.config_path.read_text().replace(
                "[[tokens]]", "[edge]\nthreads = 1\n\n[[tokens]]", 1
            )
        )
        self.run_init(directory)

    def run_init(self, output_directory: Path) -> None:
        hosts_path = self.directory / "hosts.txt"
        subprocess.run(
            [self.program, "init", hosts_path, "--output-dir", output_directory],
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def format_host_line(self, node: Node) -> str:
        provider = f" provider={node.provider}" if node.provider else ""
        options = f"base_port={self.ports[node.name]} region={node.region}{provider}"
        if node.name == POOL:
            return f"{POOL}-* edge 127.0.0.1 {options} public_host=*.{POOL}.localhost\n"
        return f"{node.name} {node.role} 127.0.0.1 {options}\n"

    def list_names(self, role: str) -> list[str]:
        return [node.name for node in self.nodes if node.role == role]

    def start_process(self, name: str, *arguments: object) -> None:
        with (
            (self.directory / f"{name}.out").open("wb") as output,
            (self.directory / f"{name}.log").open("ab") as log,
        ):
            self.processes[name] = subprocess.Popen(
                [self.program, *map(str, arguments)], stdout=output, stderr=log
            )

    def start_nodes(self, names: Sequence[str]) -> None:
        """Returns once all are ready."""
        for start in range(0, len(names), START_BATCH_SIZE):
            batch = names[start : start + START_BATCH_SIZE]
            for name in batch:
                self.start_process(
                    name, "node", "--config", self.config_path, "--name", name
                )
            for name in batch:
                self.wait_until_ready(name)

    def wait_until_ready(self, name: str) -> None:
        wait_until(
            f"{name} is ready",
            lambda: self.fetch_text(name, ADMIN_PORT_OFFSET, "/readyz") is not None,
        )

    def start_publisher(self, name: str, *arguments: object) -> None:
        self.start_process(
            name, "publish", "--config", self.config_path, "--json", *arguments
        )

    def start_fleet(self, name: str, urls: Iterable[str], *arguments: object) -> None:
        authority = self.directory / "ca.pem"
        self.start_process(
            name, "fleet", *urls, "--ca-certificate", authority, "--json", *arguments
        )

    def read_report(self, name: str) -> Any:
        """Waits for the process `name` to exit, and returns its JSON output."""
        self.processes.pop(name).wait()
        text = (self.directory / f"{name}.out").read_text()
        if not text:
            raise RuntimeError((self.directory / f"{name}.log").read_text())
        return json.loads(text)

    def kill_processes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in list(names)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def format_url(self, edge: str, stream: str) -> str:
        return f"https://127.0.0.1:{self.ports[edge]}/live/{stream}/master.m3u8"

    def fetch_text(self, name: str, port_offset: int, path: str) -> str | None:
        """Returns `None` after any error."""
        url = f"http://127.0.0.1:{self.ports[name] + port_offset}{path}"
        try:
            with OPENER.open(url, timeout=10) as response:
                return str(response.read().decode("latin1"))
        except (urllib.error.URLError, OSError):
            return None

    def read_metric(self, name: str, metric: str) -> float:
        text = self.fetch_text(name, ADMIN_PORT_OFFSET, "/metrics") or ""
        pattern = rf"^livetier_{metric}(?:{{.*}})? (\S+)$"
        return sum(map(float, re.findall(pattern, text, re.MULTILINE)))

    def measure_usage(
        self, groups: Sequence[Sequence[str]], duration_s: float
    ) -> list[Usage]:
        pid_groups = [[self.processes[name].pid for name in group] for group in groups]
        start_s = time.monotonic()
        before = [sum(map(read_cpu_seconds, pids)) for pids in pid_groups]
        time.sleep(duration_s)
        duration_s = time.monotonic() - start_s
        after = [sum(map(read_cpu_seconds, pids)) for pids in pid_groups]
        return [
            Usage(
                100 * (end - start) / duration_s / len(pids),
                sum(map(read_memory_kib, pids)) / len(pids),
            )
            for pids, start, end in zip(pid_groups, before, after, strict=True)
        ]


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout while waiting until {description}")
        time.sleep(0.02)


def read_cpu_seconds(pid: int) -> float:
    """Reads the process's CPU clock, which is more precise than the ticks in /proc."""
    return time.clock_gettime((~pid << 3) | 2)


def read_memory_kib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0])


def read_socket_bytes(pids: Iterable[int]) -> int:
    """Returns the payload that the open TCP connections of `pids` have sent and received."""
    command = ["ss", "--tcp", "--info", "--numeric", "--processes", "--oneline"]
    text = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    selected_pids = set(map(str, pids))
    return sum(
        sum(map(int, re.findall(r"bytes_(?:sent|received):(\d+)", line)))
        for line in text.splitlines()
        if selected_pids.intersection(re.findall(r"pid=(\d+)", line))
    )


def summarize_fleet(report: Any) -> str:
    failed = [item["id"] for item in report["promises"] if item["status"] == "failed"]
    gates = ", ".join(
        f"{gate['metric']} {gate['value']:.4g}"
        for gate in report["gates"]
        if gate.get("value") is not None
    )
    return f"{report['verdict']}; broken promises: {failed or 'none'}; {gates}"
