"""Runs the reproductions of cases.txt against real processes.

LIVETIER names the binary (default: target/release/livetier), and a variable such as LIVETIER_0_2_0 that of an earlier
release. The exit status is 1 if the case of a fixed bug does not pass. The result of an open bug is only reported,
because the cases run in real time.
"""

import argparse
import collections
import contextlib
import fnmatch
import os
import queue
import re
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

CASE_DIRECTORY = Path(__file__).resolve().parent
PROJECT_DIRECTORY = CASE_DIRECTORY.parents[1]
PORTS_PER_JOB = 200
MAX_DEFAULT_JOBS = 16
TIMEOUT_S = 900


@dataclass(frozen=True)
class Case:
    identifier: str
    is_open: bool
    needs_root: bool
    needs_idle_machine: bool
    release_variable: str | None  # Names the binary that the script gets as LIVETIER_PREVIOUS
    command: list[str]

    def describe_result(self, status: int | None) -> str:
        names = {0: "xpass", 1: "xfail"} if self.is_open else {0: "pass", 1: "FAIL"}
        return "TIMEOUT" if status is None else (names | {3: "void"}).get(status, "ERROR")

    def find_unmet_requirement(self, patterns: list[str]) -> str | None:
        if self.needs_idle_machine and self.identifier not in patterns:
            return "an idle machine, and its identifier as an argument"
        if self.needs_root and os.geteuid() != 0:
            return "root"
        if self.release_variable and self.release_variable not in os.environ:
            return self.release_variable
        return None


def read_cases() -> list[Case]:
    rows = [shlex.split(line, comments=True) for line in (CASE_DIRECTORY / "cases.txt").read_text().splitlines()]
    cases = []
    for identifier, state, *command in filter(None, rows):
        markers = []
        while re.fullmatch(r"root|idle|[\d.]+", command[0]):
            markers.append(command.pop(0))
        variable = next((f"LIVETIER_{marker.replace('.', '_')}" for marker in markers if marker[0].isdigit()), None)
        is_open = {"open": True, "fixed": False}[state]
        cases.append(Case(identifier, is_open, "root" in markers, "idle" in markers, variable, command))
    return cases


def read_section(path: str, heading: str) -> str:
    return (PROJECT_DIRECTORY / path).read_text().partition(f"## {heading}")[2].partition("\n## ")[0]


def validate_cases(cases: list[Case]) -> None:
    known_issues = (PROJECT_DIRECTORY / "docs/known-issues.md").read_text()
    known_issues += read_section("docs/players.md", "Limits of unmodified players")
    for case in cases:
        if not (CASE_DIRECTORY / case.command[0]).is_file():
            sys.exit(f"script {case.command[0]} of {case.identifier} does not exist")
        if case.is_open and not re.search(rf"\b{case.identifier}\b", known_issues):
            sys.exit(f"{case.identifier} is open, but neither in the known issues nor among the limits of players")


def run_script(case: Case, base_port: int, has_run_names: bool, log_path: Path) -> int | None:
    """Returns the exit status, or None after TIMEOUT_S."""
    environment = os.environ | {"AUDIT_BASE_PORT": str(base_port), "AUDIT_RUN_NAMES": str(int(has_run_names))}
    if case.release_variable:
        environment["LIVETIER_PREVIOUS"] = os.environ[case.release_variable]
    with log_path.open("w") as log_file:
        process = subprocess.Popen(
            [sys.executable, "-B", CASE_DIRECTORY / case.command[0], *case.command[1:]],
            cwd=PROJECT_DIRECTORY,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        return process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        return None
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("patterns", nargs="*", default=["*"], help="identifiers, such as G1 or 'G*'")
    parser.add_argument("--state", choices=["open", "fixed"], help="run only the cases in this state")
    parser.add_argument("--run-names", action="store_true", help="give each encoder run a name in its URL")
    parser.add_argument("--jobs", type=int, default=min(MAX_DEFAULT_JOBS, max(2, len(os.sched_getaffinity(0)) // 2)))
    parser.add_argument("--base-port", type=int, default=16000, help=f"each job uses {PORTS_PER_JOB} ports from here")
    return parser.parse_args()


def main() -> int:
    arguments, cases = parse_arguments(), read_cases()
    validate_cases(cases)
    cases = [case for case in cases if any(fnmatch.fnmatch(case.identifier, text) for text in arguments.patterns)]
    if not cases:
        sys.exit(f"no case matches patterns={arguments.patterns}")
    if arguments.state:
        cases = [case for case in cases if case.is_open == (arguments.state == "open")]
    log_directory = Path(tempfile.mkdtemp(prefix="livetier-cases-"))
    base_ports: queue.Queue[int] = queue.Queue()
    for index in range(arguments.jobs):
        base_ports.put(arguments.base_port + index * PORTS_PER_JOB)

    def run_case(index: int) -> str:
        case = cases[index]
        if requirement := case.find_unmet_requirement(arguments.patterns):
            print(
                f"{case.identifier:4} skipped, because it needs {requirement}: {shlex.join(case.command)}", flush=True
            )
            return "skipped"
        base_port, start_time = base_ports.get(), time.monotonic()
        log_path = log_directory / f"{case.identifier}-{index}.log"
        result = case.describe_result(run_script(case, base_port, arguments.run_names, log_path))
        base_ports.put(base_port)
        duration_s = time.monotonic() - start_time
        print(f"{case.identifier:4} {result:7} {duration_s:4.0f} s  {shlex.join(case.command)}", flush=True)
        return result

    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(run_case, range(len(cases))))
    print(f"{dict(collections.Counter(results))}; logs are in {log_directory}")
    return int(any(not case.is_open and result not in ("pass", "skipped") for case, result in zip(cases, results)))


if __name__ == "__main__":
    sys.exit(main())
