"""A scenario must not pass if faults that its file names were never injected.

Promise: FL-8 ("Each fault and selector acts as listed") and FL-4.
Trigger, one run for each:
  signal  the harness's fleet process gets SIGTERM after about 2 s of 12, before any of the 3 faults
  repeat  `repeat = 5` and `every_s = 3` put the last 2 of 5 faults after the end. A single such `at_s` is refused.
The control has 3 faults and no signal.
Expected: every fault is injected, or the run fails, or the file is refused with exit status 2.
"""

import os
import signal
import time

from checker_support import IS_CONTROL, SetupError, list_children, run_case, run_scenario, wait_until

SCENARIO = """duration_s = 12
[topology]
regions = [{{ name = "local", shields = 1, edges = 1 }}]
[[audience]]
viewers = 2
ramp_s = 0.5
[[fault]]
kind = "evict"
target = "edges"
at_s = 4.5
every_s = 3
repeat = {fault_count}
"""


def find_bug(directory):
    problems = []
    for mode, fault_count in [("control", 3)] if IS_CONTROL else [("signal", 3), ("repeat", 5)]:
        mode_directory = directory / mode
        mode_directory.mkdir()

        def stop_fleet(harness, mode=mode, mode_directory=mode_directory):
            if mode == "signal":
                wait_until((mode_directory / "output/logs/fleet.log").exists, 90, "the fleet has not started")
                time.sleep(4)
                os.kill(
                    next(pid for pid, words in list_children(harness.pid).items() if "fleet" in words), signal.SIGTERM
                )

        result = run_scenario(mode_directory, SCENARIO.format(fault_count=fault_count), "--light", on_start=stop_fleet)
        error_text = result.stderr.rpartition("error: ")[2] if "error: " in result.stderr else ""
        if not result.report and not any(word in error_text for word in ("fault[", "fleet")):
            raise SetupError(result.stderr)
        if result.exit_status == 0:
            injected_count = sum(fault["kind"] == "evict" for fault in result.report["faults"])
            if injected_count < fault_count:
                problems.append(
                    f"{mode}: exit status 0 with {injected_count} of {fault_count} faults in {result.report['duration_s']:.1f} s"
                )
    return "; ".join(problems)


run_case(find_bug, has_cluster=False)
