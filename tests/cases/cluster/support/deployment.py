"""The nodes of a cluster as child processes, provisioned as docs/deployment.md describes. All methods block."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from .client import Response, parse_metrics, send_request
from .environment import BASE_PORT, BINARY, HOST, PORT_COUNT, log_event, require_condition, wait_until_blocking

CONFIG_ARGUMENTS = ("--config", "cluster/livetier.toml")
ORIGINS = ["origin-1", "origin-2", "origin-3"]
PORTS_PER_NODE = 5


@dataclass
class Node:
    name: str
    host: str
    base_port: int
    options: str = ""

    def format_line(self) -> str:
        return f"{self.name} {self.name.split('-')[0]} {self.host} base_port={self.base_port} {self.options}\n"


class Deployment:
    """`directory` is the operator's working directory, and each node has its own /etc/livetier under `machines`.

    Every node has its own loopback address. Nothing runs before `start_cluster`.
    """

    def __init__(self, shield_count=1, edge_count=1, gateway_count=0) -> None:
        self.directory = Path(tempfile.mkdtemp(prefix="livetier-case-", dir=os.environ.get("AUDIT_OUTPUT")))
        self.config_path = self.directory / "cluster/livetier.toml"
        self.origins = list(ORIGINS)
        self.shields, self.edges, self.gateways = (
            [f"{role}-{index + 1}" for index in range(count)]
            for role, count in (("shield", shield_count), ("edge", edge_count), ("gateway", gateway_count))
        )
        self.allocated_count = 0
        self.nodes = {
            name: self.allocate_node(name) for name in self.origins + self.shields + self.edges + self.gateways
        }
        for index, name in enumerate(self.edges):
            self.nodes[name].options = f"provider={'ab'[index % 2]}"
        self.processes: dict[str, subprocess.Popen] = {}  # The latest process of each node that was not stopped
        self.helper_processes: list[subprocess.Popen] = []  # Every process that `close` must kill
        self.binaries: dict[str, str] = {}  # Replacements for BINARY, by node name or "operator"
        self.environment: dict[str, str] = {}
        self.node_environments: dict[str, dict[str, str]] = {}  # Further variables, by node name
        self.violations: list[tuple[str, str]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def close(self) -> None:
        for process in self.helper_processes:
            process.kill()
        for process in self.helper_processes:
            process.wait()
        for name in self.nodes:
            self.wipe_disk(name)
        if "AUDIT_OUTPUT" not in os.environ:
            shutil.rmtree(self.directory, ignore_errors=True)

    def add_violation(self, kind: str, message: str) -> None:
        self.violations.append((kind, message))
        if sum(other_kind == kind for other_kind, _ in self.violations) <= 6:
            log_event(f"VIOLATION {kind}: {message}")

    def allocate_node(self, name: str) -> Node:
        index, self.allocated_count = self.allocated_count, self.allocated_count + 1
        require_condition(PORTS_PER_NODE * index < PORT_COUNT, f"the deployment needs over {PORT_COUNT} ports")
        return Node(name, self.format_host(index), BASE_PORT + PORTS_PER_NODE * index)

    def format_host(self, index: int) -> str:
        return f"127.0.1.{index + 1}"

    def get_machine_directory(self, name: str) -> Path:
        return self.directory / "machines" / f"{name}@{self.nodes[name].host}"

    def get_config_path(self, name: str) -> Path:
        return self.get_machine_directory(name) / "livetier.toml"

    def get_data_directory(self, name: str) -> Path:
        return self.get_machine_directory(name) / "data" / name

    def get_http_url(self, name: str) -> str:
        return f"http://{HOST}:{self.nodes[name].base_port + 1}"

    def read_token(self, scope: str) -> str:
        return (self.directory / f"cluster/secrets/{scope}.token").read_text().strip()

    def run_command(self, *arguments, is_checked=True, binary=None) -> subprocess.CompletedProcess:
        result = subprocess.run(
            [binary or self.binaries.get("operator", BINARY), *arguments],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=60,
            env=os.environ | self.environment,
            check=False,
        )
        require_condition(
            result.returncode == 0 or not is_checked, f"{arguments} exited with {result.returncode}: {result.stderr}"
        )
        return result

    def run_init(self, *arguments, is_checked=True) -> subprocess.CompletedProcess:
        (self.directory / "hosts.txt").write_text("".join(node.format_line() for node in self.nodes.values()))
        return self.run_command("init", "hosts.txt", "--output-dir", "cluster", *arguments, is_checked=is_checked)

    def append_settings(self, text: str) -> None:
        self.config_path.write_text(f"{self.config_path.read_text()}\n{text}\n")

    def distribute_files(self, excluded_name=None) -> None:
        """Replaces each changed file atomically and deletes none, as `rsync -a` does."""
        for name in self.nodes.keys() - {excluded_name}:
            source = self.directory / "cluster/hosts" / self.nodes[name].host
            for path in sorted(path for path in source.rglob("*") if path.is_file()):
                target = self.get_machine_directory(name) / path.relative_to(source)
                if not target.exists() or target.read_bytes() != path.read_bytes():
                    target.parent.mkdir(parents=True, exist_ok=True)
                    shutil.copy2(path, f"{target}.new")
                    os.replace(f"{target}.new", target)

    def apply_changes(self, *arguments, delay_s=2.5) -> None:
        """The "apply" step of docs/security.md, and then the time for the nodes to reload."""
        self.run_init(*arguments)
        self.distribute_files()
        time.sleep(delay_s)

    def write_configuration(self, edge_settings: str) -> None:
        self.run_init()
        self.append_settings(f"[edge]\nthreads = 1\n{edge_settings}")
        if "protected_streams" in edge_settings:
            self.run_command("playback-token", "add-key", *CONFIG_ARGUMENTS)
        self.apply_changes(delay_s=0)

    def start_cluster(self, edge_settings="") -> None:
        self.write_configuration(edge_settings)
        for name in self.nodes:
            self.start_node(name)
        self.require_ready()

    def start_process(self, log_name: str, command: list, working_directory=None) -> subprocess.Popen:
        with open(self.directory / f"{log_name}.log", "ab") as log_file:
            process = subprocess.Popen(
                command,
                cwd=working_directory or self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | self.environment | self.node_environments.get(log_name, {}),
            )
        self.helper_processes.append(process)
        return process

    def start_node(self, name: str, config_path=None, working_directory=None, prefix=()) -> None:
        """`prefix` is a command that executes the node, such as `taskset`."""
        arguments = ["node", "--config", config_path or self.get_config_path(name), "--name", name]
        command = [*prefix, self.binaries.get(name, BINARY), *arguments]
        self.processes[name] = self.start_process(name, command, working_directory)

    def stop_node(self, name: str, signal_number=signal.SIGKILL) -> None:
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        process.wait(70)

    def restart_node(self, name: str) -> None:
        self.stop_node(name, signal.SIGTERM)
        self.start_node(name)
        self.require_ready([name])

    def pause_node(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGCONT)

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.get_data_directory(name), ignore_errors=True)

    def replace_origin(self, name: str) -> None:
        """Follows docs/recovery.md for a stopped origin."""
        node = self.allocate_node(name)
        self.run_command("replace-origin", name, node.host, f"base_port={node.base_port}", *CONFIG_ARGUMENTS)
        self.nodes[name] = node
        self.distribute_files()
        self.start_node(name)
        self.require_ready([name])
        log_event(f"{name} has moved to {node.host}, and is ready")

    def send_to_admin(self, name: str, path: str, timeout_s=3.0) -> Response:
        node = self.nodes[name]
        return send_request(f"http://{node.host}:{node.base_port + 4}{path}", timeout_s=timeout_s)

    def send_cleartext(self, name: str, path: str, timeout_s=3.0, **options) -> Response:
        return send_request(self.get_http_url(name) + path, timeout_s=timeout_s, **options)

    def is_ready(self, name: str) -> bool:
        return self.send_to_admin(name, "/readyz", timeout_s=1).status == 200

    def require_ready(self, names=None, timeout_s=30) -> None:
        names = names or list(self.nodes)
        is_ready = wait_until_blocking(lambda: all(map(self.is_ready, names)), timeout_s)
        require_condition(is_ready, f"nodes={names} are not ready after {timeout_s} s")

    def get_status(self, name: str) -> dict:
        response = self.send_to_admin(name, "/v1/status")
        return json.loads(response.body) if response.status == 200 else {}

    def get_metrics(self, name: str) -> dict[str, float]:
        return parse_metrics(self.send_to_admin(name, "/metrics"))

    def read_peak_memory_mib(self, name: str) -> float:
        status = Path(f"/proc/{self.processes[name].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) / 1024

    def get_live_position(self, stream: str) -> tuple[int, int] | None:
        """Returns (next_msn, next_part) of the first track, from any origin that answers."""
        for name in ORIGINS:
            response = self.send_cleartext(name, f"/v1/streams/{stream}", token=self.read_token("admin"))
            if response.status == 200:
                track = json.loads(response.body)["tracks"][0]
                return track["next_msn"], track["next_part"]
        return None


def use_previous_release(deployment: Deployment) -> Deployment:
    """Makes later commands and starts use LIVETIER_PREVIOUS, until `deployment.binaries` is emptied."""
    require_condition("LIVETIER_PREVIOUS" in os.environ, "LIVETIER_PREVIOUS is not set")
    deployment.binaries = dict.fromkeys(
        [*deployment.nodes, "operator"], os.path.abspath(os.environ["LIVETIER_PREVIOUS"])
    )
    return deployment
