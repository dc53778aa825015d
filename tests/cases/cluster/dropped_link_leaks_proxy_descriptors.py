"""The harness's proxy must release a connection that its viewer has closed during a `drop`.

Trigger: the links of 300 viewers are dropped for 25 s, so the viewers abandon their connections and open new ones.
Expected: the harness has at most 2 descriptors for each of the fleet's, and 200 for the links between nodes.
"""

from support.environment import SetupError
from support.runner import run_case
from support.scenario import create_directory, run_scenario

SCENARIO = """duration_s = 32
[topology]
regions = [{ name = "local", shields = 1, edges = 1 }]
[stream]
size_scale = 0.02
[[audience]]
viewers = 300
[[fault]]
kind = "drop"
target = "edges"
peers = "viewers"
at_s = 4
duration_s = 25
"""


def find_bug(directory):
    result = run_scenario(directory, SCENARIO)
    if not result.report:
        raise SetupError(result.stderr)
    counts = {process["name"]: process["peak_descriptors"] for process in result.report["processes"]}
    print(f"peak_descriptors: {counts}")
    if counts["harness"] > 2 * counts["fleet"] + 200:
        return f"peak_descriptors is {counts['harness']} in the harness and {counts['fleet']} in the fleet"


run_case(find_bug, create_directory())
