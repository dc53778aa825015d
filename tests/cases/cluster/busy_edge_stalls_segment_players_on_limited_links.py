"""An admitted whole-segment player whose link carries twice its bitrate must not stall at a busy edge.

Promise: 99.5% of each group never stall, and an edge without room refuses a new viewer.
Trigger: such players join while the arrivals of the `match` audience saturate the edge's thread. All viewers together
need 95% of one core. In the control they need 50%.
Expected: at least 97% of those players never stall once they play. Any number may be refused.
"""

from support.environment import IS_CONTROL
from support.pinned_scenario import measure_match_capacity, read_scenario, run_pinned
from support.runner import run_case
from support.scenario import create_directory

LOAD_FACTOR = 0.5 if IS_CONTROL else 0.95
MIN_STALL_FREE_PERCENT = 97


def find_bug(directory):
    viewer_count = round(LOAD_FACTOR * measure_match_capacity(directory))
    result = run_pinned(directory, read_scenario("limited-segment-players"), "--viewers", viewer_count)
    groups = result.report["groups"]
    percents = {name: round(group.get("all_stall_free_percent", 100), 1) for name, group in groups.items()}
    description = f"viewer_count={viewer_count} all_stall_free_percent={percents}"
    print(description)
    return description if percents["limited-segments"] < MIN_STALL_FREE_PERCENT else None


if __name__ == "__main__":
    run_case(find_bug, create_directory())
