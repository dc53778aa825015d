"""Starts pinned processes and reads their resource use."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .settings import format_cpus

STARTUP_TIMEOUT_S = 600
STOP_TIMEOUT_S = 5


@dataclass(frozen=True)
class Usage:
    time_s: float
    cpu_seconds: float
    memory_kib: int


def pin_command(command: Sequence[object], cpus: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", format_cpus(cpus), *map(str, command)]


@contextmanager
def start_process(
    command: Sequence[object],
    cpus: list[int],
    log_path: Path,
    environment: Mapping[str, str] | None = None,
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs `command` until the block ends. Standard output goes to a `.out` file beside the log."""
    with log_path.open("wb") as log, log_path.with_suffix(".out").open("wb") as output:
        process = subprocess.Popen(
            pin_command(command, cpus),
            stdout=output,
            stderr=log,
            env={**os.environ, **(environment or {})},
        )
    try:
        yield process
    finally:
        process.terminate()
        try:
            process.wait(STOP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def wait_until(
    condition: Callable[[], bool], process: subprocess.Popen[bytes], log_path: Path
) -> None:
    """Waits for `condition`, and fails with the log if `process` exits first."""
    deadline = time.monotonic() + STARTUP_TIMEOUT_S
    while not condition():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(
                f"{log_path.stem} did not start:\n{log_path.read_text()}"
            )
        time.sleep(0.05)


def read_busy_seconds(cpus: list[int]) -> float:
    """Returns a clock that advances while each of `cpus` is not idle. Unlike a process's CPU time, it
    includes the timers and acknowledgements that interrupt an idle CPU. A tickless kernel measures
    the idle time exactly."""
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    names = {f"cpu{cpu}" for cpu in cpus}
    idle_ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    return len(cpus) * time.monotonic() - idle_ticks / os.sysconf("SC_CLK_TCK")


def read_usage(pid: int) -> Usage:
    """Returns the user and kernel time and the proportional memory of a process tree."""
    directory, time_s = Path(f"/proc/{pid}"), time.monotonic()
    user_ticks, kernel_ticks = (
        (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    )
    memory_kib = int(
        (directory / "smaps_rollup").read_text().partition("Pss:")[2].split()[0]
    )
    child_pids = subprocess.run(
        ["pgrep", f"--parent={pid}"], stdout=subprocess.PIPE, check=False
    ).stdout.split()
    children = [read_usage(int(child_pid)) for child_pid in child_pids]
    cpu_seconds = (int(user_ticks) + int(kernel_ticks)) / os.sysconf("SC_CLK_TCK")
    return Usage(
        time_s,
        cpu_seconds + sum(child.cpu_seconds for child in children),
        memory_kib + sum(child.memory_kib for child in children),
    )
