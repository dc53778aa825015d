"""The settings, the clock and the errors of a case.

LIVETIER         the path of the binary (default: target/release/livetier)
AUDIT_BASE_PORT  the first of 200 loopback ports (default: 16000)
AUDIT_OUTPUT     a directory that keeps the configuration and the logs (default: a temporary one, which is removed)
AUDIT_RUN_NAMES  1 to give each encoder run a name, as `tests/cases/run --run-names` does
"""

import asyncio
import collections
import os
import subprocess
import sys
import time

BINARY = os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))
BASE_PORT = int(os.environ.get("AUDIT_BASE_PORT", "16000"))
PORT_COUNT = 200
HOST = "127.0.0.1"
HAS_RUN_NAMES = os.environ.get("AUDIT_RUN_NAMES") == "1"
# Accepts 409 `ambiguous_run` for valid media, so that a case can guard a fix while that bug is open.
ALLOWS_AMBIGUOUS_RUN = "--allow-ambiguous-run" in sys.argv and not HAS_RUN_NAMES
IS_CONTROL = "--control" in sys.argv
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]
START_TIME = time.monotonic()
start_counts: collections.Counter = collections.Counter()


class SetupError(Exception):
    """The script could not produce its trigger."""


class VoidRun(Exception):
    """The test machine fell behind, so the run's times prove nothing."""


def get_option(name: str, default):
    """Returns VALUE of the argument `name`=VALUE, converted to the type of `default`."""
    values = [argument.partition("=")[2] for argument in sys.argv[1:] if argument.startswith(f"{name}=")]
    return type(default)(values[-1]) if values else default


def get_time() -> float:
    return time.monotonic() - START_TIME


def log_event(message: str) -> None:
    print(f"{get_time():7.2f} {message}", flush=True)


async def wait_until(predicate, timeout_s: float) -> bool:
    deadline = get_time() + timeout_s
    while get_time() < deadline:
        result = predicate()
        if await result if asyncio.iscoroutine(result) else result:
            return True
        await asyncio.sleep(0.03)
    return False


def require_condition(condition, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until_blocking(predicate, timeout_s: float) -> bool:
    deadline = get_time() + timeout_s
    while get_time() < deadline:
        if predicate():
            return True
        time.sleep(0.05)
    return False


def create_run_path(stream: str, encoder="ffmpeg", destination=None) -> str:
    """Returns the directory under /v1/cmaf/ for the next start of `encoder`.

    Starts are counted for each `destination`, so an encoder that feeds two gateways has one name on both.
    """
    start_counts[stream, encoder, destination] += 1
    return stream + f"/run={encoder}{start_counts[stream, encoder, destination]}" * HAS_RUN_NAMES


def find_faketime_library() -> str:
    """Returns the value of LD_PRELOAD with which FAKETIME shifts a process's wall clock."""
    return subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
