"""Admission must also limit the viewers that join on an admitted HTTP/2 connection.

Promise: "Admission fills 80% of `edge.link_mbit_per_s`" (docs/resilience-edge.md).
Trigger: with a setting of 80 Mbit/s, 300 viewers of 0.5 Mbit/s join in 16 s on 3 connections. In the control each has
its own connection.
Expected: the edge refuses some of them.
"""

import os

from checker_support import IS_CONTROL, SetupError, run_case, run_scenario

SCENARIO = f"""duration_s = 24
warm_up_s = 17
[topology]
regions = [{{ name = "local", shields = 1, edges = 1 }}]
[config.edge]
link_mbit_per_s = 80
[stream]
video_kbps = [400]
[[audience]]
viewers = 300
ramp_s = 16
players_per_connection = {1 if IS_CONTROL else 100}
[[fault]]
kind = "overload"
target = "edge-1"
at_s = 0
"""


def find_bug(directory):
    result = run_scenario(directory, SCENARIO, "--fleet-cpus", str(min(os.sched_getaffinity(0))))
    if not result.report or result.report["failures"]:
        raise SetupError(result.describe())
    measurements = result.report["measurements"]
    if not measurements["refused_viewers"] and "refusal_p99_ms" not in measurements:
        return f"{measurements['joined_viewers']:.0f} viewers of 0.5 Mbit/s got no refusal with link_mbit_per_s=80"


run_case(find_bug, has_cluster=False)
