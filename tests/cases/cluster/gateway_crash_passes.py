"""A gateway that dies without a fault must fail the scenario. Needs ffmpeg with libx264.

Promise: FL-6 ("A node that crashes fails the run").
Trigger: a scenario has two encoders. 4 s after the players start, the standby gateway gets SIGKILL, as from the
kernel's OOM killer. The scenario has no fault. The control sends no signal.
Expected: the report lists a failure that names the gateway, or the run ends with an error that does.
"""

import os
import signal
import time

from checker_support import IS_CONTROL, SetupError, list_children, run_case, run_scenario, wait_until

SCENARIO = """duration_s = 14
[topology]
regions = [{ name = "local", shields = 1, edges = 1 }]
[stream]
prefill_s = 0
video_kbps = [200]
[ingest]
encoders = 2
[[audience]]
viewers = 2
"""


def find_bug(directory):
    def signal_gateway(harness):
        wait_until((directory / "output/logs/fleet.log").exists, 90, "the fleet has not started")
        time.sleep(6)
        pid = next(
            pid for pid, words in list_children(harness.pid).items() if "gateway-2" in words and "-c" not in words
        )
        if not IS_CONTROL:
            os.kill(pid, signal.SIGKILL)

    result = run_scenario(directory, SCENARIO, "--light", on_start=signal_gateway)
    is_reported = "gateway" in (
        " ".join(result.report["failures"]) if result.report else result.stderr.strip().splitlines()[-1]
    )
    if not result.report and not is_reported:
        raise SetupError(result.stderr)
    if IS_CONTROL:
        return "the control reports a failure of a gateway" if is_reported else None
    if not is_reported:
        return f"gateway-2 crashed, but the report has the verdict {result.report['verdict']} and the failures {result.report['failures']}"


run_case(find_bug, has_cluster=False)
