"""The selector `origins !leader` must not select the leader.

Promise: FL-8 ("Each fault and selector acts as listed": a leading `!` selects the opposite).
Trigger: a scenario pauses `origins !leader`. The control pauses `follower` with count = 2.
Expected: two origins are paused, or the file is refused with exit status 2.
"""

from checker_support import IS_CONTROL, SetupError, run_case, run_scenario

TARGET = 'target = "follower"\ncount = 2' if IS_CONTROL else 'target = "origins !leader"'
SCENARIO = f"""duration_s = 6
[topology]
regions = [{{ name = "local", shields = 1, edges = 1 }}]
[[audience]]
viewers = 2
[[fault]]
kind = "pause"
at_s = 3
duration_s = 0.5
{TARGET}
"""


def find_bug(directory):
    result = run_scenario(directory, SCENARIO, "--light")
    if not result.report:
        if "leader" in result.stderr and "target" in result.stderr:
            return None
        raise SetupError(result.stderr)
    targets = next(fault["target"] for fault in result.report["faults"] if fault["kind"] == "pause").split(", ")
    print(f"paused: {targets}")
    if len(targets) != 2:
        return f"the fault paused {targets}"


run_case(find_bug, has_cluster=False)
