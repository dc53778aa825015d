"""An edge must refuse the viewers for which it has no CPU time, instead of admitting and stalling them.

Promise: a full edge refuses new viewers, and 99.5% of the viewers never stall.
Trigger: the `match` audience grows to 125% of one core's capacity in 20 s, which is too slow to count as a surge.
No node fails. In the control it grows to 70%.
Expected: at least 99.5% of the viewers that start playing never stall. Any number may be refused.
"""

from support.environment import IS_CONTROL
from support.pinned_scenario import measure_match_capacity, read_scenario, run_pinned
from support.runner import run_case
from support.scenario import create_directory

LOAD_FACTOR = 0.7 if IS_CONTROL else 1.25
MIN_STALL_FREE_PERCENT = 99.5


def find_bug(directory):
    viewer_count = round(LOAD_FACTOR * measure_match_capacity(directory))
    result = run_pinned(directory, read_scenario("match-above-capacity"), "--viewers", viewer_count)
    measurements = result.report["measurements"]
    names = ("all_stall_free_percent", "mean_viewers", "refused_viewers", "edge_cpu_cores")
    description = f"viewer_count={viewer_count} " + " ".join(f"{name}={measurements[name]:.2f}" for name in names)
    print(description)
    return description if measurements["all_stall_free_percent"] < MIN_STALL_FREE_PERCENT else None


if __name__ == "__main__":
    run_case(find_bug, create_directory())
