"""A shield whose own link to the origins is full blames its origin, and fetches live parts from the other two as well.

Promise: P5a (the origins send a part once to each shield).
Trigger: each shield's link from all origins is limited to `mbit_per_s=` (5.2), for a stream of 4.7 Mbit/s. The control has 12.
Expected: in `runs=` (2) runs, no shield fetches a part twice.
"""

from support.environment import IS_CONTROL, SetupError, get_option
from support.runner import run_case
from support.scenario import create_directory, run_scenario

SCENARIO = f"""
duration_s = 26
warm_up_s = 4
audit_parts = 50
[topology]
regions = [
  {{ name = "europe", round_trip_ms = 4, shields = 2, edges = 1 }},
  {{ name = "asia", round_trip_ms = 160, shields = 2, edges = 1 }},
]
[stream]
size_scale = 0.25
[[audience]]
name = "live"
viewers = 24
ramp_s = 2
[[fault]]
kind = "rate-cap"
target = "shields"
peers = "origins"
direction = "inbound"
mbit_per_s = {12 if IS_CONTROL else get_option("mbit_per_s", 5.2)}
at_s = 6
duration_s = 16
"""


def find_bug(directory):
    for seed in range(get_option("runs", 2)):
        (run_directory := directory / str(seed)).mkdir()
        result = run_scenario(run_directory, SCENARIO, "--seed", str(seed))
        if not result.report:
            raise SetupError(result.stderr)
        if count := result.count_violations("P5a"):
            yield f"{seed=}: {count} parts were fetched more than once"


if __name__ == "__main__":
    run_case(find_bug, create_directory())
