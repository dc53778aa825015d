"""Checks a livetier binary against its promises and its public interface, from outside.

Exit status: 0 if every case passed, 1 otherwise, 2 for a usage error.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import asdict
from pathlib import Path
from types import ModuleType

from .cases import (
    bulk,
    commands,
    fleet,
    gateway,
    history,
    ingest,
    joins,
    load,
    overload,
    playback,
    recovery,
    storage,
    timeline,
    upgrade,
    upstream,
)
from .cluster import PROTOCOLS
from .runner import CaseFunction, Job, format_name, run_job, select_ports
from .timed_cases import is_timed

ISOLATED_MODULES = [
    history,
    storage,
    gateway,
    load,
    overload,
    upgrade,
    joins,
    bulk,
    recovery,
    upstream,
    commands,
    fleet,
]
SHARED_MODULES = [timeline, playback, ingest]
PORTS_PER_CLUSTER = 64
# One for the process that runs the clients and the proxies, and one for the nodes.
CORES_PER_CLUSTER = 2


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--program", required=True, metavar="BINARY", help="the livetier binary")
    parser.add_argument(
        "--previous-program", metavar="BINARY", help="the last release's binary; the upgrade cases need it"
    )
    parser.add_argument("--seed", type=int, default=1, help="selects payloads, protocols and faults (default: 1)")
    parser.add_argument("--only", default="", metavar="REGEX", help="run only the cases whose names match")
    parser.add_argument(
        "--untimed",
        action="store_true",
        help="run only what a busy machine cannot fail: judge no time limit, repeat requests that get 503, "
        "and disable the padding of silent tracks",
    )
    parser.add_argument(
        "--jobs",
        type=int,
        default=max(len(os.sched_getaffinity(0)) // CORES_PER_CLUSTER, 1),
        help=f"clusters that run at once (default: one for every {CORES_PER_CLUSTER} cores)",
    )
    parser.add_argument(
        "--base-port", type=int, default=16000, help=f"each job uses {PORTS_PER_CLUSTER} ports from here"
    )
    parser.add_argument("--output-dir", help="the parent of the run's directory (default: the temporary directory)")
    arguments = parser.parse_args()
    program = resolve_program(parser, arguments.program)
    previous_program = resolve_program(parser, arguments.previous_program) if arguments.previous_program else ""
    groups = group_cases(arguments.only, arguments.seed, arguments.untimed)
    upgrade_names = [name for name, _, _ in groups if name.startswith("upgrade.")]
    if upgrade_names and not previous_program:
        print(f"skipped without --previous-program: {', '.join(upgrade_names)}", flush=True)
        groups = [group for group in groups if group[0] not in upgrade_names]
    if not groups:
        parser.error(f"--only: no case matches {arguments.only}")

    output_directory = Path(tempfile.mkdtemp(prefix="livetier-audit-", dir=arguments.output_dir)).resolve()
    jobs = [
        Job(
            program,
            previous_program if name in upgrade_names else program,
            arguments.seed,
            output_directory / name,
            arguments.untimed,
            protocol,
            functions,
        )
        for name, protocol, functions in groups
    ]
    base_ports: multiprocessing.Queue[int] = multiprocessing.Queue()
    for index in range(arguments.jobs):
        base_ports.put(arguments.base_port + index * PORTS_PER_CLUSTER)
    with ProcessPoolExecutor(arguments.jobs, initializer=select_ports, initargs=(base_ports,)) as executor:
        results = [result for results in executor.map(run_job, jobs) for result in results]
    (output_directory / "results.json").write_text(json.dumps([asdict(result) for result in results], indent=2))
    failure_count = sum(bool(result.failures) for result in results)
    check_count = sum(result.check_count for result in results)
    print(f"{check_count} checks. Results and logs: {output_directory}")
    print(f"conformance: {len(results) - failure_count} passed, {failure_count} failed")
    return 1 if failure_count else 0


def resolve_program(parser: argparse.ArgumentParser, name: str) -> str:
    program = shutil.which(name)
    if not program:
        parser.error(f"{name} is not an executable file")
    return str(Path(program).resolve())


def group_cases(pattern: str, seed: int, is_untimed: bool) -> list[tuple[str, str, list[CaseFunction]]]:
    """Returns the name, the protocol and the cases of each cluster."""
    groups = [
        (format_name(function), random.Random(f"{seed} {function.__name__}").choice(PROTOCOLS), [function])
        for function in find_cases(ISOLATED_MODULES, pattern, is_untimed)
    ]
    if shared := find_cases(SHARED_MODULES, pattern, is_untimed):
        groups += [(f"interface.{protocol}", protocol, shared) for protocol in PROTOCOLS]
    return groups


def find_cases(modules: list[ModuleType], pattern: str, is_untimed: bool) -> list[CaseFunction]:
    functions = [value for module in modules for name, value in vars(module).items() if name.startswith("check_")]
    if is_untimed:
        functions = [function for function in functions if not is_timed(format_name(function))]
    return [function for function in functions if re.search(pattern, format_name(function))]


if __name__ == "__main__":
    sys.exit(main())
