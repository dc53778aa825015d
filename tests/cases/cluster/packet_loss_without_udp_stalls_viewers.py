"""Viewers stall under packet loss between tiers if a firewall blocks QUIC.

Promise: P3b and D3, and the gates of scenarios/packet-loss-2.toml.
Trigger: that scenario, with all UDP dropped in its network namespace. Further arguments are passed to `livetier scenario`.
Expected: no viewer stalls, and no playlist is stale. With --control, UDP passes.
"""

import subprocess
import sys
import time
from pathlib import Path

from support.environment import IS_CONTROL, SetupError, VoidRun, log_event
from support.runner import run_case
from support.scenario import create_directory, run_scenario


def block_udp(harness: subprocess.Popen) -> None:
    """Adds the rule once the harness has created the table of its links."""
    command = ["nsenter", f"--target={harness.pid}", "--net", "nft", "--file", "-"]
    rules = (
        "add chain ip links firewall { type filter hook prerouting priority -302; }\n"
        "add rule ip links firewall meta l4proto udp drop\n"
    )
    while not IS_CONTROL and subprocess.run(command, input=rules.encode(), capture_output=True, check=False).returncode:
        if harness.poll() is not None:
            raise SetupError("the scenario ended before its links existed")
        time.sleep(0.05)


def find_bug(directory) -> str | None:
    arguments = [argument for argument in sys.argv[1:] if argument != "--control"]
    result = run_scenario(directory, Path("scenarios/packet-loss-2.toml").read_text(), *arguments, on_start=block_udp)
    if not result.report:
        raise SetupError(result.describe())
    stall_free_percent, stale_count = (
        result.report["measurements"]["stall_free_percent"],
        result.count_violations("P3b"),
    )
    log_event(summary := f"{stall_free_percent=}, {stale_count=}")
    if result.report["verdict"] == "void":
        raise VoidRun(result.report["void_findings"] + result.report["notes"])
    return summary if stall_free_percent < 99.5 or stale_count else None


run_case(find_bug, create_directory())
