"""A fresh cluster with a live stream, and one free position for the measured server."""

import json
import os
import signal
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from .processes import start_process, wait_until
from .settings import Settings
from .workloads import Workload

STREAM = "bench"


@dataclass(frozen=True)
class Cluster:
    directory: Path
    ca_certificate: Path
    edge_command: list[str]
    """Starts the measured edge. A peer takes that edge's addresses and certificate instead."""
    https_url: str
    http_url: str
    upstream_url: str
    """A second edge, on the cluster's cores, from which peers fetch over HTTP/1.1."""
    upstream_admin_url: str


@contextmanager
def start_cluster(
    settings: Settings, program: Path, workload: Workload
) -> Iterator[Cluster]:
    with ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="livetier-bench-"))
        )
        descriptor_path, log_path = directory / "cluster.json", directory / "up.log"
        options = [
            "--no-demo",
            "--edges=2",
            f"--edge-threads={len(settings.server_cpus)}",
            f"--state-dir={directory}",
            f"--base-port={settings.base_port}",
        ]
        process = stack.enter_context(
            start_process([program, "up", *options], settings.cluster_cpus, log_path)
        )
        wait_until(descriptor_path.exists, process, log_path)
        descriptor = json.loads(descriptor_path.read_text())
        edge, upstream = (
            node for node in descriptor["nodes"] if node["role"] == "edge"
        )
        os.kill(edge["pid"], signal.SIGKILL)

        log_path = directory / "publish.log"
        options = [
            f"--state-dir={directory}",
            f"--stream={STREAM}",
            f"--size-scale={workload.size_scale}",
            *(
                [f"--stream-count={workload.stream_count}"]
                if workload.stream_count > 1
                else []
            ),
            *workload.publish_arguments,
            *settings.publish_arguments,
        ]
        process = stack.enter_context(
            start_process(
                [program, "publish", *options], settings.cluster_cpus, log_path
            )
        )
        wait_until(lambda: "live: " in log_path.read_text(), process, log_path)
        yield Cluster(
            directory=directory,
            ca_certificate=Path(descriptor["ca_certificate"]),
            edge_command=edge["command"],
            https_url=edge["url"],
            http_url=edge["http_url"],
            upstream_url=upstream["http_url"],
            upstream_admin_url=upstream["admin_url"],
        )
