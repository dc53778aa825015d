"""A run must not pass if host stalls excuse its time limits for most of its duration.

Promise: FL-4; a pass means that P3a and P3b were checked and held.
Trigger: the harness, and thus every proxy between the nodes, is paused for 12 s of a 20 s run under `--light`.
Expected: the verdict is not `passed`.
"""

import signal
import time

from checker_support import SetupError, require_trigger, run_case, run_scenario, wait_until

SCENARIO = "duration_s = 20\n[[audience]]\nviewers = 8\nramp_s = 0.5\n"


def find_bug(directory):
    def pause_harness(harness):
        wait_until((directory / "output/logs/fleet.log").exists, 60, "the fleet has not started")
        time.sleep(5)
        harness.send_signal(signal.SIGSTOP)
        try:
            time.sleep(12)
        finally:
            harness.send_signal(signal.SIGCONT)

    result = run_scenario(directory, SCENARIO, "--light", on_start=pause_harness)
    if not result.report:
        raise SetupError(result.stderr)
    stalls_s = [fault["end"] - fault["start"] for fault in result.report["faults"] if fault["kind"] == "host-stall"]
    require_trigger(len(stalls_s), "host stalls")
    if result.report["verdict"] == "passed":
        return f"verdict=passed with a host stall of {max(stalls_s):.1f} s in 20 s"


run_case(find_bug, has_cluster=False)
