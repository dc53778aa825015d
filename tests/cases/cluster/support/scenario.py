"""Runs `livetier scenario`. It chooses its own ports, so it gets a network namespace of its own."""

import contextlib
import json
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .environment import BINARY
from .namespaces import build_namespace_prefix


@contextlib.contextmanager
def create_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="livetier-case-") as name:
        yield Path(name)


@dataclass
class Result:
    exit_status: int
    report: dict | None
    stderr: str

    def count_violations(self, *predicates: str) -> int:
        promises = self.report["promises"] if self.report else []
        return sum(promise["violation_count"] for promise in promises if promise["id"] in predicates)

    def describe(self) -> str:
        if not self.report:
            return f"exit status {self.exit_status}: {self.stderr.strip()[-300:]}"
        promises = [promise for promise in self.report["promises"] if promise["id"] < "P4b" and promise["id"][0] == "P"]
        statuses = " ".join(f"{promise['id']}={promise['status']}" for promise in promises)
        gates = [gate["metric"] for gate in self.report["gates"] if gate["required"] and gate["status"] != "passed"]
        lines = [
            (
                f"exit status {self.exit_status}, verdict {self.report['verdict']}, missed gates {gates}, "
                f"failures {self.report['failures']}"
            ),
            f"  {statuses}",
        ]
        lines += [
            f"  {promise['violation_count']} x {promise['proofs'][0]['text'].splitlines()[0][:200]}"
            for promise in promises
            if promise["proofs"]
        ]
        return "\n".join(lines)


def stop_process(process: subprocess.Popen) -> None:
    if process.poll() is None:
        process.terminate()
        try:
            process.wait(20)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()


def parse_result(exit_status: int, stdout: str, stderr: str) -> Result:
    return Result(exit_status, json.loads(stdout) if stdout.lstrip().startswith("{") else None, stderr)


def run_scenario(directory: Path, text: str, *arguments, on_start=lambda process: None, timeout_s=180) -> Result:
    """Runs the scenario `text`. `on_start` is called with the harness's process."""
    path, stdout_path, stderr_path = (directory / name for name in ("scenario.toml", "stdout", "stderr"))
    path.write_text(text)
    # A scenario with packet links creates its own namespace, and cannot run in a user namespace.
    prefix = [] if "packets" in tomllib.loads(text).get("topology", {}) else build_namespace_prefix()
    command = [*prefix, BINARY, "scenario", path, "--output-dir", directory / "output", "--json", *arguments]
    with open(stdout_path, "w") as stdout, open(stderr_path, "w") as stderr:
        process = subprocess.Popen(command, stdout=stdout, stderr=stderr)
    try:
        on_start(process)
        process.wait(timeout_s)
    finally:
        stop_process(process)
    result = parse_result(process.returncode, stdout_path.read_text(), stderr_path.read_text())
    print(f"livetier scenario: {result.describe()}", flush=True)
    return result
