"""Applies one mutation at a time to a copy of the repository, and runs tests on it."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import NamedTuple

REPOSITORY = Path(__file__).resolve().parents[2]


class Mutation(NamedTuple):
    """Replaces `original` with `replacement` in `file`."""

    description: str
    file: str
    original: str
    replacement: str


class Suite(NamedTuple):
    """Mutations of files under `directory`, and the `cargo test` that must detect them."""

    mutations: list[Mutation]
    directory: str
    test_arguments: str
    seed_ranges: tuple[str, ...] = ("0..1000",)


def find_failure(workspace: Path, suite: Suite) -> str | None:
    """Returns the first failure of the suite's tests."""
    for seeds in suite.seed_ranges:
        result = subprocess.run(
            ["cargo", "test", *suite.test_arguments.split()],
            cwd=workspace,
            env={**os.environ, "LIVETIER_SIMULATION_SEEDS": seeds},
            capture_output=True,
            text=True,
            check=False,
        )
        if "test result" not in result.stdout:
            raise RuntimeError(result.stderr)
        pattern = r"thread '(\S+)'.* panicked at .*\n(.{1,160})"
        if match := re.search(pattern, result.stdout):
            return ": ".join(match.groups())
    return None


def run_mutation(workspace: Path, suite: Suite, mutation: Mutation) -> str | None:
    """Returns the first failure of the suite's tests with `mutation` applied."""
    path = workspace / suite.directory / mutation.file
    source = path.read_text()
    if mutation.original not in source:
        raise ValueError(f"{mutation.file} does not contain {mutation.original!r}")
    path.write_text(source.replace(mutation.original, mutation.replacement))
    failure = find_failure(workspace, suite)
    path.write_text(source)
    return failure


def run_suites(*suites: Suite) -> int:
    """Prints the result of each mutation. Returns 1 if one is not detected."""
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory)
        ignore = shutil.ignore_patterns("target", "node_modules", ".git")
        shutil.copytree(REPOSITORY, workspace, ignore=ignore, dirs_exist_ok=True)
        for suite in suites:
            for mutation in suite.mutations:
                failure = run_mutation(workspace, suite, mutation)
                missed_count += failure is None
                result = failure or "NOT DETECTED"
                print(f"{mutation.description}: {result}", flush=True)
    return int(missed_count > 0)
