"""Runs scenarios at full load, several at a time on disjoint CPUs, and prints one line for each.

The exit status is 0 only if every run is valid and passes. It is sized for 32 CPUs.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Any

SCENARIO_DIRECTORY = Path(__file__).resolve().parent.parent / "scenarios"
MAX_TABLE_LENGTH = 1890
CALIBRATION_PATH = Path(__file__).resolve().parent / "calibration.toml"
PACKET_LINK_PATH = Path(__file__).resolve().parent / "packet-link"
# The viewers per edge thread for which the audiences of SCALED_SCENARIOS are written.
REFERENCE_CAPACITY = 4000
SCALED_SCENARIOS = {
    "cold-edge",
    "cold-start-storm",
    "edge-failover",
    "edge-failover-cold",
    "edge-half-cpu",
    "edge-half-cpu-spare",
    "edge-join-burst",
    "edge-overload",
    "edge-slow-links",
    "edge-surge-120s",
    "edge-surge-25s",
    "edge-surge-2s",
    "edge-surge-cleartext",
    "edge-surge-whole-segments",
    "goal",
    "misbehaving-viewers",
    "miss-storm",
    "overload-calibration",
    "provider-failover",
    "shield-faults",
    "shield-region-loss",
    "stale-edge",
    "steer-and-drain",
}
POLL_INTERVAL_S = 0.2
# The label of each metric in the table.
METRICS = {
    "ack": "ack_max_ms",
    "all": "all_stall_free_percent",
    "answer": "shield_response_max_ms",
    "first503": "first_refusal_p99_ms",
    "503": "refusal_p99_ms",
    "gbit": "edge_gbit_per_s",
    "join": "join_p50_ms",
    "join99": "join_p99_ms",
    "lag": "lag_p99_ms",
    "ready": "edge_ready_ms",
    "resume": "resume_after_error_p99_ms",
    "rise": "lag_p99_rise_ms",
    "seek": "seek_p99_ms",
    "silent": "resume_after_silence_p99_ms",
}


@dataclass(frozen=True)
class Placement:
    """The CPUs and the key figures of one scenario."""

    # The numbers of the edges that get a CPU for each of their threads.
    busy_edges: tuple[int, ...]
    other_edge_cpu_count: int
    fleet_cpu_count: int
    # For the origins, the shields, the publisher and the link proxies.
    harness_cpu_count: int
    # Keys of METRICS, each optionally followed by `@` and an audience group.
    figures: str = "lag"


DEFAULT_PLACEMENT = Placement((), 1, 1, 3, "ack")
PLACEMENTS = {
    "calibration": Placement((1,), 0, 2, 2),
    "cold-edge": Placement((2,), 2, 4, 3, "ready join"),
    "cold-start-storm": Placement((1, 2, 3, 75, 107), 12, 3, 12, "rise@healthy"),
    "edge-failover": Placement((1, 2), 0, 4, 2, "all resume"),
    "edge-failover-cold": Placement((1, 2), 0, 4, 2, "all@moved resume"),
    "edge-half-cpu": Placement((1,), 0, 4, 2, "all@oldest-half gbit"),
    "edge-half-cpu-spare": Placement((1, 2), 0, 4, 2, "all@oldest-half all"),
    "edge-join-burst": Placement((1,), 0, 4, 2, "join@burst"),
    "edge-link-configured": Placement((1,), 0, 2, 2, "all@established gbit"),
    "edge-link-unknown": Placement((1,), 0, 2, 2, "all@established gbit"),
    "edge-link-overload": Placement((1, 2), 0, 2, 5, "503@displaced"),
    "edge-overload": Placement((1, 2), 0, 6, 2, "first503@surge"),
    "edge-slow-links": Placement((1,), 0, 4, 2, "all@others"),
    **{
        f"edge-surge-{name}": Placement((1,), 0, 5, 2, "all@established gbit")
        for name in ("2s", "25s", "120s", "cleartext", "whole-segments")
    },
    "goal": Placement((5,), 3, 3, 9, "seek"),
    "match": Placement((1,), 0, 3, 3),
    "misbehaving-viewers": Placement((1,), 1, 4, 3, "join"),
    "miss-storm": Placement((1,), 14, 4, 8, "rise@spread"),
    "overload-calibration": Placement((1,), 0, 3, 2),
    "origin-loss": Placement((), 2, 1, 8, "ack"),
    "provider-failover": Placement((1, 2), 2, 6, 4, "resume silent"),
    "random": Placement((), 1, 1, 3),
    "rewind-surge": Placement((1,), 0, 5, 3, "seek"),
    "rolling-restart": Placement((), 2, 1, 2),
    "shield-faults": Placement((5,), 2, 4, 4),
    "shield-overload": Placement((), 2, 2, 3, "answer"),
    "shield-overload-cpu": Placement((), 3, 2, 3, "answer"),
    "shield-overload-disk": Placement((), 3, 2, 3, "answer"),
    "shield-overload-three-edges": Placement((), 2, 2, 3, "answer"),
    "shield-region-loss": Placement((5,), 2, 4, 4),
    "stale-edge": Placement((1, 2), 2, 8, 4, "join"),
    "steer-and-drain": Placement((1, 2, 3, 4), 1, 7, 4, "join"),
    "unreachable-edge": Placement((), 2, 2, 5, "join99@arrivals"),
}


class Run:
    """One scenario's run."""

    def __init__(self, path: Path, options: argparse.Namespace) -> None:
        scenario = tomllib.loads(path.read_text())
        topology = scenario.get("topology", {})
        self.path, self.name, self.options = path, path.stem, options
        # The arguments of bench/packet-link, if the run needs it: Mbit/s and the bytes of the queue.
        self.packet_link: tuple[int, int] | None = None
        self.scaled_viewer_count: int | None = None
        self.placement = placement = PLACEMENTS.get(path.stem, DEFAULT_PLACEMENT)
        self.output_directory: Path = options.output_dir / path.stem
        self.duration_s: float = scenario["duration_s"]
        self.viewer_count: int = sum(
            group.get("viewers", 1) for group in scenario["audience"]
        )
        self.edge_count: int = sum(
            region["edges"] for region in topology.get("regions", [{"edges": 2}])
        )
        self.edge_thread_count: int = topology.get("edge_threads", 1)
        self.busy_cpu_count = len(placement.busy_edges) * self.edge_thread_count
        self.pool_sizes = [
            placement.other_edge_cpu_count,
            placement.harness_cpu_count,
            placement.fleet_cpu_count,
        ]
        self.cpu_count = min(
            self.busy_cpu_count + sum(self.pool_sizes), len(os.sched_getaffinity(0))
        )

    def start_process(self, cpus: list[int]) -> subprocess.Popen[bytes]:
        """With fewer `cpus` than the placement needs, the processes other than the busy edges share them."""
        busy_cpus, shared_cpus = cycle(cpus), cycle(cpus[self.busy_cpu_count :] or cpus)
        edge_pool, harness_cpus, fleet_cpus = (
            sorted({next(shared_cpus) for _ in range(size)}) for size in self.pool_sizes
        )
        other_edge_cpus = cycle(edge_pool or harness_cpus)
        edge_cpus = [
            next(busy_cpus if number in self.placement.busy_edges else other_edge_cpus)
            for number in range(1, self.edge_count + 1)
            for _ in range(self.edge_thread_count)
        ]
        program = self.options.program.resolve()
        command = ["taskset", "--cpu-list", format_cpus(harness_cpus)]
        if self.packet_link:
            command += [str(PACKET_LINK_PATH), *map(str, self.packet_link)]
            command += [str(self.output_directory), program]
        else:
            command += [program, "scenario", f"--output-dir={self.output_directory}"]
        command += [
            str(self.path),
            f"--seed={self.options.seed}",
            f"--state-dir={self.options.state_dir}",
        ]
        command += [
            f"--edge-cpus={format_cpus(edge_cpus)}",
            f"--fleet-cpus={format_cpus(fleet_cpus)}",
        ]
        if self.path.stem in SCALED_SCENARIOS:
            scale = self.options.capacity / REFERENCE_CAPACITY
            self.scaled_viewer_count = round(self.viewer_count * scale)
        if self.scaled_viewer_count:
            command += [f"--viewers={self.scaled_viewer_count}"]
        self.output_directory.mkdir(parents=True, exist_ok=True)
        (self.output_directory / "report.json").unlink(missing_ok=True)
        print(f"{self.name} starts on CPUs {format_cpus(cpus)}", file=sys.stderr)
        with (self.output_directory / "output.txt").open("w") as output:
            return subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)

    def summarize_result(self) -> tuple[str, str]:
        """Returns the run's line in the table, and the reasons for which it did not pass."""
        report_path = self.output_directory / "report.json"
        if not report_path.exists():
            lines = (self.output_directory / "output.txt").read_text().splitlines() or [
                "no output"
            ]
            return f"{self.name} ERROR", lines[-1] or "no report"
        report = json.loads(report_path.read_text())
        figures = [
            format_figure(report, figure) for figure in self.placement.figures.split()
        ]
        cpu_percent = (
            report["measurements"].get("edge_peak_cpu_percent", 0)
            / self.edge_thread_count
        )
        steal_percent = report["measurements"].get("peak_steal_percent", 0)
        verdict = "ok" if report["verdict"] == "passed" else report["verdict"].upper()
        line = " ".join(
            [
                self.name,
                verdict,
                f"{cpu_percent:.0f}/{steal_percent:.0f}%",
                *figures,
            ]
        )
        return line, "" if verdict == "ok" else " ".join(
            list_misses(report)
        ) or "see report.html"


def format_cpus(cpus: list[int]) -> str:
    return ",".join(map(str, cpus))


def format_figure(report: dict[str, Any], figure: str) -> str:
    label, _, group = figure.partition("@")
    value = (report["groups"].get(group, {}) if group else report["measurements"]).get(
        METRICS[label]
    )
    return f"{label}=-" if value is None else f"{label}={value:.4g}"


def list_misses(report: dict[str, Any]) -> list[str]:
    """Includes the limits that a void run missed."""
    misses = []
    if report["verdict"] == "void":
        misses.append(f"fleet={report['measurements'].get('fleet_lag_p99_ms', 0):.0f}")
    for promise in report["promises"]:
        if promise["required"] and promise["violation_count"]:
            misses.append(f"{promise['id']}x{promise['violation_count']}")
    for gate in report["gates"]:
        value, limit = gate["value"], gate["limit"]
        is_missed = value is not None and (
            value < limit if gate["bound"] == "at_least" else value > limit
        )
        if gate["required"] and (is_missed or gate["status"] == "failed"):
            name = gate["metric"].removesuffix("_percent").removesuffix("_ms")
            misses.append(f"{name}=-" if value is None else f"{name}={value:.5g}")
    return [*misses, *report["failures"]]


def execute_runs(runs: list[Run]) -> None:
    """Starts the largest waiting run that fits into the free CPUs, until all have ended."""
    free_cpus = sorted(os.sched_getaffinity(0))
    waiting = sorted(runs, key=lambda run: run.cpu_count * run.duration_s, reverse=True)
    running: dict[subprocess.Popen[bytes], list[int]] = {}
    while waiting or running:
        for process in [process for process in running if process.poll() is not None]:
            free_cpus = sorted(free_cpus + running.pop(process))
        if run := next(
            (run for run in waiting if run.cpu_count <= len(free_cpus)), None
        ):
            waiting.remove(run)
            cpus, free_cpus = free_cpus[: run.cpu_count], free_cpus[run.cpu_count :]
            running[run.start_process(cpus)] = cpus
        else:
            time.sleep(POLL_INTERVAL_S)


def measure_capacity(options: argparse.Namespace, path: Path = CALIBRATION_PATH) -> int:
    """Returns the viewers whose CPU time fills one edge thread, with all CPUs in use as in the suite."""
    run_count = len(os.sched_getaffinity(0)) // Run(path, options).cpu_count
    runs = [Run(path, options) for _ in range(run_count)]
    for index, run in enumerate(runs):
        run.output_directory /= str(index)
    execute_runs(runs)
    reports = [
        json.loads((run.output_directory / "report.json").read_text()) for run in runs
    ]
    costs_us: list[float] = [
        report["measurements"]["edge_cpu_us_per_viewer_second"] for report in reports
    ]
    return round(1e6 / statistics.median(costs_us))


def format_table(heading: str, results: list[tuple[str, str]]) -> str:
    """Shortens the reasons until the table fits into MAX_TABLE_LENGTH."""
    for reason_length in range(300, -1, -1):
        lines = [
            f"{line} | {reasons[:reason_length]}" if reasons else line
            for line, reasons in results
        ]
        table = "\n".join([heading, *lines])
        if len(table) <= MAX_TABLE_LENGTH:
            break
    return table


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/scenarios", description=__doc__)
    parser.add_argument("program", type=Path, help="a release build of livetier")
    parser.add_argument("seed", type=int)
    parser.add_argument(
        "files", nargs="*", type=Path, help="default: all in scenarios/ except the soak"
    )
    parser.add_argument("--output-dir", type=Path, help="default: runs/scenarios-SEED")
    parser.add_argument(
        "--state-dir",
        default="/dev/shm",
        help="for the nodes' data; default: %(default)s",
    )
    parser.add_argument(
        "--capacity",
        type=int,
        help="viewers whose CPU time fills an edge thread, to size audiences; default: measured",
    )
    options = parser.parse_intermixed_args()
    options.output_dir = options.output_dir or Path(f"runs/scenarios-{options.seed}")
    paths = options.files or [
        path
        for path in sorted(SCENARIO_DIRECTORY.glob("*.toml"))
        if path.stem != "soak"
    ]
    runs, start_time = [Run(path, options) for path in paths], time.monotonic()
    options.capacity = options.capacity or measure_capacity(options)
    execute_runs(runs)
    results = [run.summarize_result() for run in runs]
    passed_count = sum(not reasons for _, reasons in results)
    heading = f"seed {options.seed}: {passed_count} of {len(runs)} passed in {time.monotonic() - start_time:.0f} s"
    print(
        format_table(
            f"{heading}, capacity {options.capacity} (peak edge CPU/steal; ms)", results
        )
    )
    return int(passed_count < len(runs))


if __name__ == "__main__":
    sys.exit(main())
