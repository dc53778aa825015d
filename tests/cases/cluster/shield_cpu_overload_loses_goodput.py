"""A shield that is offered five times what its CPU can serve must keep 80% of its goodput.

Promise: the gate overload_goodput_mbit_per_s of scenarios/shield-overload-cpu.toml, calibrated on this machine.
Trigger: that scenario at its full load. A run with 35 viewers measures the capacity.
Expected: a ratio of at least 0.8. A void run exits with 3.
"""

from pathlib import Path

from support.environment import SetupError, VoidRun
from support.runner import run_case
from support.scenario import create_directory, run_scenario

MIN_RATIO = 0.8


def measure_goodput(directory, *arguments):
    result = run_scenario(directory, Path("scenarios/shield-overload-cpu.toml").read_text(), *arguments)
    if not result.report or result.report["failures"]:
        raise SetupError(result.describe())
    if result.report["verdict"] == "void":
        raise VoidRun(result.report["notes"])
    return result.report["measurements"]["overload_goodput_mbit_per_s"]


def find_bug(directory):
    capacity, goodput = measure_goodput(directory, "--viewers", "35"), measure_goodput(directory)
    if goodput < MIN_RATIO * capacity:
        return f"the goodput is {goodput:.0f} Mbit/s, and the capacity {capacity:.0f} Mbit/s"


run_case(find_bug, create_directory())
