"""Runs cases. Each job has its own process and cluster, so that jobs do not delay each other's clients."""

import asyncio
import gc
import random
import shutil
import time
import traceback
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from multiprocessing.queues import Queue
from pathlib import Path

from .cluster import Cluster
from .fixture import Case

CaseFunction = Callable[[Case], Awaitable[None]]

CASE_TIMEOUT_S = 200
UNTIMED_CASE_TIMEOUT_S = 1200
CONCURRENT_CASES = 8

_base_port = 0


@dataclass
class Job:
    """The cluster starts with `initial_program`, which differs from `program` in the upgrade cases."""

    program: str
    initial_program: str
    seed: int
    state_directory: Path
    is_untimed: bool
    protocol: str
    functions: list[CaseFunction]


@dataclass
class Result:
    name: str
    check_count: int
    failures: list[str]


def select_ports(base_ports: "Queue[int]") -> None:
    """Takes the ports of this worker process, which runs one cluster at a time."""
    global _base_port
    _base_port = base_ports.get()


def run_job(job: Job) -> list[Result]:
    # A full collection of a large record would pause the viewers.
    gc.disable()
    return asyncio.run(_run_cases(job))


def format_name(function: CaseFunction) -> str:
    return f"{function.__module__.rpartition('.')[2]}.{function.__name__.removeprefix('check_')}"


async def _run_cases(job: Job) -> list[Result]:
    cluster = Cluster(job.initial_program, job.state_directory, _base_port)
    cluster.is_untimed = job.is_untimed
    semaphore = asyncio.Semaphore(CONCURRENT_CASES)

    async def run_limited(function: CaseFunction) -> Result:
        async with semaphore:
            return await _run_case(job, function, cluster)

    try:
        await cluster.start()
        return await asyncio.gather(*map(run_limited, job.functions))
    finally:
        await cluster.close()
        for directory in ("data", "secrets"):
            shutil.rmtree(job.state_directory / directory, ignore_errors=True)


async def _run_case(job: Job, function: CaseFunction, cluster: Cluster) -> Result:
    name = f"{format_name(function)}[{job.protocol}]"
    case = Case(cluster, job.program, job.protocol, random.Random(f"{job.seed} {name}"))
    start = time.time()
    try:
        await asyncio.wait_for(function(case), UNTIMED_CASE_TIMEOUT_S if job.is_untimed else CASE_TIMEOUT_S)
    except Exception as error:  # noqa: BLE001 - one case's exception must not end the others
        lines = [frame.lineno for frame in traceback.extract_tb(error.__traceback__) if "/cases/" in frame.filename]
        case.failures.insert(0, f"lines {lines}: {error!r}")
    for log in job.state_directory.glob("**/*.log"):
        case.expect(b"panicked" not in log.read_bytes(), f"a panic in {log}")
    verdict = "FAILED" if case.failures else "passed"
    summary = f"{verdict} {name}: {case.check_count} checks in {time.time() - start:.1f} s. {case.note}"
    print("\n    ".join([summary, *(failure[:900] for failure in case.failures[:10])]), flush=True)
    return Result(name, case.check_count, case.failures)
