"""The selector `follower` must not select the leader.

Promise: FL-8 ("Each fault and selector acts as listed").
Trigger: while one follower is paused, 8 faults that inject nothing select `follower` with count = 2. The control
omits the pause.
Expected: no fault names the origin that `leader` selects before and after them.
"""

from pathlib import Path

from checker_support import IS_CONTROL, SetupError, run_case, run_scenario

SCENARIO = """duration_s = 8
[topology]
regions = [{ name = "local", shields = 1, edges = 1 }]
[[audience]]
viewers = 2
"""


def format_fault(kind: str, target: str, at_s: float, duration_s: float, extra_keys: str = "") -> str:
    return f'[[fault]]\nkind = "{kind}"\ntarget = "{target}"\nat_s = {at_s}\nduration_s = {duration_s}\n{extra_keys}\n'


def find_bug(directory: Path) -> str | None:
    faults = [format_fault("overload", "leader", at_s, 0.1) for at_s in (2.5, 5.5)]
    faults += [format_fault("overload", "follower", 3 + index / 4, 0.1, "count = 2") for index in range(8)]
    faults += [] if IS_CONTROL else [format_fault("pause", "follower", 2, 4)]
    result = run_scenario(directory, SCENARIO + "".join(faults), "--light")
    if not result.report:
        raise SetupError(result.stderr)
    records = [fault for fault in result.report["faults"] if fault["kind"] == "overload"]
    leaders = {fault["target"] for fault in records if fault["detail"].startswith("leader")}
    if len(leaders) != 1:
        raise SetupError(f"the leader changed: {leaders}")
    leader = leaders.pop()
    count = sum(leader in fault["target"] for fault in records if fault["detail"].startswith("follower"))
    return f"`follower` selected the leader {leader} in {count} of 8 faults" if count else None


run_case(find_bug, has_cluster=False)
