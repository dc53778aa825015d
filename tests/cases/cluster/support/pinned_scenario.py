"""Scenario runs with one pinned edge thread, sized from a measurement of the present machine."""

import os
from pathlib import Path

from .environment import SetupError, VoidRun
from .scenario import Result, run_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "edge"
MAX_STEAL_PERCENT = 10
CLUSTER_CPU_COUNT = 1
MIN_FLEET_CPU_COUNT = 3
MAX_FLEET_CPU_COUNT = 8


def read_scenario(name: str) -> str:
    return (SCENARIO_DIRECTORY / f"{name}.toml").read_text()


def remove_tables(text: str, marker: str) -> str:
    """Removes every `[[...]]` table that contains `marker`."""
    return "\n[[".join(table for table in text.split("\n[[") if marker not in table)


def split_cpus() -> tuple[int, list[int], list[int]]:
    """Returns the CPU of the edges, the CPUs of the fleet, and the CPUs of the other processes."""
    edge_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    fleet_cpu_count = min(len(other_cpus) - CLUSTER_CPU_COUNT, MAX_FLEET_CPU_COUNT)
    if fleet_cpu_count < MIN_FLEET_CPU_COUNT:
        raise SetupError(f"needs {1 + MIN_FLEET_CPU_COUNT + CLUSTER_CPU_COUNT} CPUs, has {1 + len(other_cpus)}")
    return edge_cpu, other_cpus[:fleet_cpu_count], other_cpus[fleet_cpu_count:]


def run_pinned(directory: Path, text: str, *arguments) -> Result:
    """Runs the scenario `text`. A void run, or one with too much steal time, raises `VoidRun`."""
    edge_cpu, fleet_cpus, cluster_cpus = split_cpus()
    options = ["--edge-cpus", edge_cpu, "--fleet-cpus", ",".join(map(str, fleet_cpus)), *arguments]
    original_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cluster_cpus)
    try:
        result = run_scenario(directory, text, *map(str, options), timeout_s=100)
    finally:
        os.sched_setaffinity(0, original_cpus)
    if not result.report or result.report["failures"]:
        raise SetupError(result.describe())
    if result.report["verdict"] == "void":
        raise VoidRun(result.describe())
    steal_percent = result.report["measurements"].get("peak_steal_percent", 0)
    print(f"peak_steal_percent={steal_percent:.1f}", flush=True)
    if steal_percent > MAX_STEAL_PERCENT:
        raise VoidRun(f"peak_steal_percent={steal_percent:.1f} exceeds {MAX_STEAL_PERCENT}")
    return result


def get_edge_cpu_cores(result: Result) -> float:
    return next(process["cpu_cores"] for process in result.report["processes"] if process["name"] == "edge-1")


def measure_match_capacity(directory: Path) -> int:
    """Returns the number of `match` viewers whose CPU time would fill one core."""
    result = run_pinned(directory, read_scenario("match-calibration"))
    capacity = round(result.report["measurements"]["mean_viewers"] / get_edge_cpu_cores(result))
    print(f"capacity={capacity}", flush=True)
    return capacity
