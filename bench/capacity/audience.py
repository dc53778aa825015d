"""Applies a workload to a server, and collects the fleet's report."""

import json
import tempfile
import time
import urllib.request
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from .cluster import STREAM, Cluster
from .network import Network
from .processes import read_busy_seconds, read_usage, start_process
from .settings import LIVETIER, REPOSITORY, Settings, format_cpus
from .workloads import Workload

ARRIVALS_PER_CORE_SECOND = 120
# A join costs as much as 15 part intervals, so the arrival rate falls with the server's idle time.
# A steeper end of the ramp would saturate the server below its capacity.
ARRIVAL_CURVE = [24, 19, 15, 11, 9, 7, 5, 4, 3, 2]
MIN_RAMP_S = 4
MAX_RAMP_S = 42


@dataclass(frozen=True)
class Outcome:
    failures: tuple[str, ...]
    measurements: dict[str, float]
    cpu_cores: float
    """The server's busy cores after the ramp."""
    memory_kib: float
    """The growth of the server's memory, or in a scenario its peak."""


def run_fleet(
    settings: Settings,
    cluster: Cluster,
    network: Network,
    workload: Workload,
    server_pid: int,
    viewers: int,
    duration_s: float,
) -> Outcome:
    ramp_s = round(viewers / len(settings.server_cpus) / ARRIVALS_PER_CORE_SECOND)
    ramp_s = min(max(ramp_s, MIN_RAMP_S), MAX_RAMP_S)
    command = [
        *network.fleet_prefix,
        LIVETIER,
        "fleet",
        f"--audience={write_audience(cluster, workload, viewers, ramp_s)}",
        f"--ca-certificate={cluster.ca_certificate}",
        f"--duration={ramp_s + duration_s}",
        f"--threads={len(settings.fleet_cpus)}",
        "--json",
        *settings.fleet_arguments,
    ]
    log_path = cluster.directory / "fleet.log"
    idle = read_usage(server_pid)
    # A whole number of segments, which ends before the viewers leave.
    sample_s = (duration_s - 2) // 2 * 2
    with start_process(command, settings.fleet_cpus, log_path) as fleet:
        time.sleep(ramp_s + 1)
        first = read_usage(server_pid)
        busy_s = -read_busy_seconds(settings.server_cpus)
        time.sleep(sample_s)
        busy_s += read_busy_seconds(settings.server_cpus)
        last = read_usage(server_pid)
        if fleet.wait() not in (0, 1, 3):
            raise RuntimeError(f"the fleet failed:\n{log_path.read_text()}")
    failures, measurements = read_report(log_path.with_suffix(".out"))
    measurements["upstream_requests_per_s"] = count_upstream_requests(cluster) / (
        ramp_s + duration_s
    )
    cpu_cores = (last.cpu_seconds - first.cpu_seconds) / (last.time_s - first.time_s)
    measurements |= {"process_cpu_cores": cpu_cores, **network.measure_packets()}
    if workload.path:
        cpu_cores = busy_s / sample_s
    return Outcome(failures, measurements, cpu_cores, last.memory_kib - idle.memory_kib)


def run_scenario(
    settings: Settings,
    file_name: str,
    program: Path,
    environment: Mapping[str, str],
    viewers: int,
) -> Outcome:
    with tempfile.TemporaryDirectory(prefix="livetier-bench-") as directory:
        command = [
            LIVETIER,
            "scenario",
            REPOSITORY / "scenarios" / file_name,
            f"--output-dir={directory}/output",
            f"--state-dir={directory}",
            f"--node-program={program}",
            f"--viewers={viewers}",
            f"--edge-cpus={format_cpus(settings.server_cpus)}",
            f"--fleet-cpus={format_cpus(settings.fleet_cpus)}",
        ]
        log_path = Path(directory, "scenario.log")
        with start_process(
            command, settings.cluster_cpus, log_path, environment
        ) as harness:
            if harness.wait() not in (0, 1, 3):
                raise RuntimeError(f"the scenario failed:\n{log_path.read_text()}")
        failures, measurements = read_report(Path(directory, "output", "report.json"))
    return Outcome(
        failures,
        measurements,
        measurements["edge_cpu_cores"],
        1024 * measurements["edge_memory_mib"],
    )


def write_audience(
    cluster: Cluster, workload: Workload, viewers: int, ramp_s: int
) -> Path:
    weights = {STREAM: 1.0}
    if workload.stream_count > 1:
        weights = {
            f"{STREAM}-{rank}": 1 / rank for rank in range(1, workload.stream_count + 1)
        }
    groups = [
        {
            "name": stream,
            "stream": stream,
            "viewers": max(1, round(viewers * weight / sum(weights.values()))),
            "ramp_s": ramp_s,
            "arrival_curve": ARRIVAL_CURVE,
            **workload.audience,
        }
        for stream, weight in weights.items()
    ]
    origin = cluster.http_url if workload.is_cleartext else cluster.https_url
    endpoint = {"url": f"{origin}/live/{STREAM}/master.m3u8"}
    path = cluster.directory / "audience.json"
    path.write_text(
        json.dumps({"endpoints": [endpoint], "groups": groups, "warm_up_s": ramp_s})
    )
    return path


def read_report(path: Path) -> tuple[tuple[str, ...], dict[str, float]]:
    """Returns the reasons why the run does not count, and its measurements."""
    report = json.loads(path.read_text())
    failures = [
        f"{gate['metric']} {gate['value']:.4g}"
        for gate in report["gates"]
        if gate["status"] in ("failed", "void") and gate["value"] is not None
    ]
    failures += [
        promise["id"] for promise in report["promises"] if promise["violation_count"]
    ]
    failures += report["failures"]
    if report["verdict"] == "passed":
        failures = []
    elif report["verdict"] == "void" or not failures:
        failures.insert(0, report["verdict"])
    return tuple(failures), report["measurements"]


def count_upstream_requests(cluster: Cluster) -> float:
    """A peer that collapses requests keeps this independent of the viewers."""
    with urllib.request.urlopen(f"{cluster.upstream_admin_url}/metrics") as response:
        lines = response.read().decode().splitlines()
    return sum(
        float(line.split()[-1])
        for line in lines
        if line.startswith("livetier_edge_requests_total")
    )
