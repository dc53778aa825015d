"""A pause must last for its duration, or its record must end with it, also if the node restarts meanwhile.

Promise: FL-8 ("Each fault and selector acts as listed") and FL-4.
Trigger: origin-1 is paused from 2 s to 14 s, and restarted at 3 s. origin-2 is paused from 9 s to 13 s. The new process
of origin-1 is not paused, so it forms a quorum with origin-3, while the record says that both origins are paused. The
control has no restart.
Expected: no violation of P4b, because no origin acknowledged a part alone; or the file is refused with exit status 2.
"""

from checker_support import IS_CONTROL, SetupError, run_case, run_scenario

SCENARIO = """duration_s = 17
[topology]
regions = [{ name = "local", shields = 1, edges = 1 }]
[[audience]]
viewers = 2
[[fault]]
kind = "pause"
target = "origin-1"
at_s = 2
duration_s = 12
[[fault]]
kind = "pause"
target = "origin-2"
at_s = 9
duration_s = 4
"""
RESTART = '[[fault]]\nkind = "restart"\ntarget = "origin-1"\nat_s = 3\n'


def find_bug(directory):
    result = run_scenario(directory, SCENARIO + ("" if IS_CONTROL else RESTART), "--light")
    if not result.report:
        if "fault[" in result.stderr:
            return None
        raise SetupError(result.stderr)
    if violation_count := result.count_violations("P4b"):
        return f"{violation_count} false violations: {result.get_promise('P4b')['proofs'][0]['text']}"


run_case(find_bug, has_cluster=False)
