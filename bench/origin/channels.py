#!/usr/bin/env python3
"""Measures three origins with many streams: idle cost, restart, ingest, and ingest through a crash.

200 thin streams with full windows:  bench/origin/channels.py PROGRAM --streams 200 --history 7200
Ten windows of 24 hours:             bench/origin/channels.py PROGRAM --streams 10 --history 86400
2 Gbit/s of real-size ingest:        bench/origin/channels.py PROGRAM --streams 106 --size-scale 1 --phases ingest

Each stream has 7 tracks and 21 parts a second, and 18.9 Mbit/s at --size-scale 1. Each phase prints
one line of JSON. CPU time is that of all threads of a process, in the kernel too.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ORIGINS = ["origin-1", "origin-2", "origin-3"]
PHASES = ["idle", "restart", "ingest", "crash"]
PARTS_PER_STREAM_S = 21
HISTORY_SIZE_SCALE = 0.0005
CONCURRENT_HISTORIES = 4
# Longer than the lifetime of a proposal, for which the origins remember each upload.
SETTLING_TIME_S = 30
WARM_UP_S = 3
READY_TIMEOUT_S = 600
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))

Result = dict[str, Any]


@dataclass
class Cluster:
    options: argparse.Namespace
    directory: Path
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def get_base_port(self, name: str) -> int:
        return int(self.options.base_port) + 10 * ORIGINS.index(name)

    def write_configuration(self) -> None:
        hosts = self.directory / "hosts.txt"
        lines = [
            f"{name} origin 127.0.0.1 base_port={self.get_base_port(name)}"
            for name in ORIGINS
        ]
        # A configuration needs these two. They are never started.
        lines.append(
            f"shield-1 shield 127.0.0.1 base_port={self.options.base_port + 30}"
        )
        lines.append(
            f"edge-1 edge 127.0.0.1 base_port={self.options.base_port + 40} provider=a"
        )
        hosts.write_text("\n".join(lines))
        subprocess.run(
            [self.options.program, "init", hosts]
            + ["--output-dir", self.directory / "config"]
            + ["--data-dir", self.directory / "data"],
            check=True,
            capture_output=True,
        )

    def start_process(self, name: str, *arguments: object) -> None:
        command = [self.options.program, *map(str, arguments)]
        command += ["--config", self.directory / "config/livetier.toml"]
        if self.options.cpus:
            cpus = self.options.cpus[ORIGINS.index(name) if name in ORIGINS else -1]
            command = ["taskset", "-c", cpus, *command]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log
            )

    def start_origins(self, names: list[str]) -> float:
        """Returns the seconds until all of `names` are ready."""
        start = time.monotonic()
        for name in names:
            self.start_process(name, "node", "--name", name)
        while any(self.fetch_text(name, "/readyz") is None for name in names):
            if time.monotonic() > start + READY_TIMEOUT_S:
                raise TimeoutError(f"{names} are not ready after {READY_TIMEOUT_S} s")
            time.sleep(0.02)
        return round(time.monotonic() - start, 2)

    def kill_processes(self, names: list[str]) -> None:
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes.pop(name).wait()

    def start_publisher(self, name: str, *arguments: object) -> None:
        window_s = self.options.window or max(7200, self.options.history)
        self.start_process(name, "publish", "--json", "--window", window_s, *arguments)

    def read_report(self, name: str) -> Result:
        output, _ = self.processes[name].communicate()
        if self.processes.pop(name).returncode != 0:
            raise RuntimeError((self.directory / f"{name}.log").read_text()[-1000:])
        return dict(json.loads(output[output.index(b"{") :]))

    def fetch_text(self, name: str, path: str) -> str | None:
        url = f"http://127.0.0.1:{self.get_base_port(name) + 4}{path}"
        try:
            with OPENER.open(url, timeout=10) as response:
                return str(response.read().decode())
        except OSError:
            return None

    def read_metric(self, name: str, metric: str) -> int:
        text = self.fetch_text(name, "/metrics") or ""
        match = re.search(rf"^livetier_origin_{metric} (\d+)", text, re.MULTILINE)
        return int(match[1]) if match else 0

    def read_counter(self, name: str, file: str, key: str) -> int:
        text = Path(f"/proc/{self.processes[name].pid}/{file}").read_text()
        return int(text.split(f"{key}:")[1].split()[0])

    def read_memory_mib(self, key: str) -> list[int]:
        return [self.read_counter(name, "status", key) >> 10 for name in ORIGINS]

    def read_cpu_s(self, name: str) -> float:
        # The identifier of a process's CPU clock, as clock_getcpuclockid(3) computes it.
        return time.clock_gettime((~self.processes[name].pid << 3) | 2)

    def measure_cpu_shares(self, duration_s: float) -> dict[str, float]:
        """Returns the cores that each process uses during the next `duration_s`."""
        before = {name: self.read_cpu_s(name) for name in sorted(self.processes)}
        time.sleep(duration_s)
        return {
            name: (self.read_cpu_s(name) - s) / duration_s for name, s in before.items()
        }


@contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as temporary_directory:
        cluster = Cluster(options, options.directory or Path(temporary_directory))
        is_new = not (cluster.directory / "config").exists()
        try:
            if is_new:
                cluster.directory.mkdir(parents=True, exist_ok=True)
                cluster.write_configuration()
            print_result("start", {"ready_s": cluster.start_origins(ORIGINS)})
            if is_new and options.history:
                print_result("history", write_history(cluster))
            yield cluster
        finally:
            cluster.kill_processes(list(cluster.processes))


def write_history(cluster: Cluster) -> Result:
    def write_stream(number: int) -> int:
        name = f"publisher-{number}"
        cluster.start_publisher(
            name,
            *("--stream", f"channel-{number}", "--size-scale", HISTORY_SIZE_SCALE),
            *("--prefill", cluster.options.history, "--duration", 0.1),
        )
        return int(cluster.read_report(name)["part_count"])

    start = time.monotonic()
    with ThreadPoolExecutor(CONCURRENT_HISTORIES) as pool:
        part_count = sum(pool.map(write_stream, range(1, cluster.options.streams + 1)))
    duration_s = round(time.monotonic() - start)
    time.sleep(SETTLING_TIME_S)
    return {"part_count": part_count, "duration_s": duration_s}


def measure_idle_cost(cluster: Cluster) -> Result:
    shares = cluster.measure_cpu_shares(cluster.options.idle_duration).values()
    memory_mib = cluster.read_memory_mib("RssAnon")
    window_count = cluster.options.streams * max(1, cluster.options.history / 7200)
    return {
        "cpu_percent": [round(100 * share, 1) for share in shares],
        "memory_mib": memory_mib,
        "mib_per_2_hours": round(max(memory_mib) / window_count, 1),
    }


def measure_restart(cluster: Cluster) -> Result:
    result: Result = {}
    for label, names in (("one_s", ORIGINS[:1]), ("all_s", ORIGINS)):
        cluster.kill_processes(names)
        evict_page_cache([cluster.directory / "data" / name for name in names])
        result[label] = cluster.start_origins(names)
    return result | {
        "cpu_s": [round(cluster.read_cpu_s(name), 1) for name in ORIGINS],
        "peak_memory_mib": cluster.read_memory_mib("VmHWM"),
    }


def evict_page_cache(directories: list[Path]) -> None:
    """Has no effect in tmpfs."""
    for path in (path for root in directories for path in root.glob("*/*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def start_live_streams(cluster: Cluster) -> None:
    options = cluster.options
    cluster.start_publisher(
        "publisher",
        *("--stream", "channel", "--stream-count", options.streams),
        *("--duration", options.duration, "--size-scale", options.size_scale),
    )
    time.sleep(WARM_UP_S)


def summarize_uploads(cluster: Cluster) -> Result:
    report = cluster.read_report("publisher")
    return {
        "mbit_per_s": round(report["byte_count"] * 8e-6 / cluster.options.duration),
        "requests_per_part": round(report["attempt_count"] / report["part_count"], 2),
        "acknowledgement_ms": report["acknowledgement_ms"],
        "scheduled_to_acknowledged_ms": report["scheduled_to_acknowledged_ms"],
    }


def measure_ingest(cluster: Cluster) -> Result:
    initial_changes = cluster.read_metric(ORIGINS[0], "leader_changes_total")
    start_live_streams(cluster)
    shares = cluster.measure_cpu_shares(cluster.options.duration - WARM_UP_S - 1)
    parts_per_s = cluster.options.streams * PARTS_PER_STREAM_S
    result = summarize_uploads(cluster)
    changes = cluster.read_metric(ORIGINS[0], "leader_changes_total") - initial_changes
    return result | {
        "cpu_us_per_part": {
            name: round(1e6 * share / parts_per_s) for name, share in shares.items()
        },
        "leader_changes": changes,
        "peak_memory_mib": cluster.read_memory_mib("VmHWM"),
    }


def measure_crash(cluster: Cluster) -> Result:
    """Kills the leader, and starts it again after the run. The maximum shows the failover."""
    start_live_streams(cluster)
    leader = max(ORIGINS, key=lambda name: cluster.read_metric(name, "is_leader"))
    cluster.kill_processes([leader])
    result = summarize_uploads(cluster)
    return result | {"killed": leader, "ready_s": cluster.start_origins([leader])}


def print_result(phase: str, result: Result) -> None:
    print(json.dumps({"phase": phase} | result), flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("program", type=Path)
    add("--streams", type=int, default=200)
    add("--history", type=int, default=0, help="seconds of stored media per stream")
    add("--window", type=int, help="seconds [default: 7200, or --history if longer]")
    add("--size-scale", type=float, default=0.02, help="of the live parts")
    add("--duration", type=int, default=20, help="seconds of each live phase")
    add("--idle-duration", type=int, default=30)
    add("--phases", nargs="*", choices=PHASES, default=PHASES)
    add("--cpus", nargs=4, help="the CPU lists of the three origins and the publisher")
    add("--directory", type=Path, help="is kept for runs with the same --base-port")
    add("--base-port", type=int, default=10000)
    return parser.parse_args()


def main() -> None:
    measurements: dict[str, Callable[[Cluster], Result]] = {
        "idle": measure_idle_cost,
        "restart": measure_restart,
        "ingest": measure_ingest,
        "crash": measure_crash,
    }
    options = parse_options()
    with start_cluster(options) as cluster:
        for phase in options.phases:
            print_result(phase, measurements[phase](cluster))


if __name__ == "__main__":
    main()
