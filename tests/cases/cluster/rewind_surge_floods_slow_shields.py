"""Edges keep flooding shields that cannot carry a rewind surge, and live playlists stay stale.

Promise: P3b, and "under overload, rewind goes before live".
Trigger: 1,500 viewers seek at every segment, through two shields with quotas of 0.06 and 0.15 cores. The slower shield cannot
even refuse in time.
Expected: from 3 s into the surge, a fifth of the parts that the edges request for rewinds arrive, and no playlist is stale.
With --onset, no live viewer stalls at any time either. It needs a release build.
"""

import gzip
import json
import sys

from support.environment import SetupError, log_event
from support.runner import run_case
from support.scenario import create_directory, run_scenario

MIN_SUCCESS_RATIO = 0.2
ONSET_DURATION_S = 3
SURGE_DURATION_S = 13
SCENARIO = """
seed = 1
duration_s = 24
warm_up_s = 4

[topology]
regions = [{ name = "europe", round_trip_ms = 4, shields = 2, edges = 2 }]

[stream]
size_scale = 0.0005
prefill_s = 3600

[config.edge]
cache_mib = 32

[[audience]]
name = "live"
viewers = 100
no_hints_share = 0.4
players_per_connection = 20

[[audience]]
name = "scanners"
judged = false
viewers = 1500
failover = false
players_per_connection = 100
start_s = 1
ramp_s = 3
rewind_at_s = 6
leave_s = 20
dvr_share = 1
scan_share = 1

[[fault]]
kind = "cpu-limit"
target = "shield-1"
at_s = 5
duration_s = 15
cpu_cores = 0.06

[[fault]]
kind = "cpu-limit"
target = "shield-2"
at_s = 5
duration_s = 15
cpu_cores = 0.15

[[fault]]
kind = "overload"
target = "shields"
at_s = 5
duration_s = 15
"""


def read_rewind_fetches(output_directory) -> list[dict]:
    (path,) = output_directory.glob("evidence/*.observations.gz")
    with gzip.open(path) as lines:
        records = [json.loads(line) for line in lines if b'"rewind"' in line]
    fetches = [record if "priority" in record else next(iter(record.values())) for record in records]
    return [fetch for fetch in fetches if fetch["client"].startswith("edge")]


def read_violation_times_s(output_directory, predicate: str) -> list[float]:
    with gzip.open(output_directory / "violations.txt.gz", "rt") as lines:
        return [float(line.split()[0]) for line in lines if line[0].isdigit() and f" {predicate}: " in line]


def find_bug(directory) -> str | None:
    result = run_scenario(directory, SCENARIO)
    if not result.report or result.report["failures"]:
        raise SetupError(result.describe())
    fetches = read_rewind_fetches(directory / "output")
    surge_s = min(fetch["arrival_us"] for fetch in fetches) / 1e6
    start_s, end_s = surge_s + ONSET_DURATION_S, surge_s + SURGE_DURATION_S
    fetches = [fetch for fetch in fetches if start_s <= fetch["arrival_us"] / 1e6 < end_s]
    ratio = sum(fetch["status"] == 200 and fetch["outcome"] == "complete" for fetch in fetches) / len(fetches)
    stale_count = 0
    if result.count_violations("P3b"):
        stale_count = sum(time_s >= start_s for time_s in read_violation_times_s(directory / "output", "P3b"))
    stall_free_percent = result.report["measurements"]["stall_free_percent"]
    summary = f"{ratio:.0%} of {len(fetches)} parts arrived; {stale_count=}, {stall_free_percent=}"
    log_event(summary)
    has_stalls = "--onset" in sys.argv and stall_free_percent < 99.5
    return summary if ratio < MIN_SUCCESS_RATIO or stale_count or has_stalls else None


run_case(find_bug, create_directory())
