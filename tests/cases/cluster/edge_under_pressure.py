"""An edge under pressure must protect the viewers that it has admitted.

Promise: docs/resilience-edge.md ("An edge protects the viewers that it has"), P2a, P3a and P3b.
Trigger: the argument selects a file of tests/cases/edge/, which is scaled to run on 3 cores.
  half-cpu          1,100 viewers exceed a CPU quota that lasts 20 s. The control has only the oldest 100.
  whole-segments    the same, with 1,500 players of whole segments, which the edge never sheds
  slow-ramp-3x      1,000 viewers join 200 in 25 s, under a constant CPU quota. In the control none join.
  retrying-arrivals 400 viewers join 200 in 3 s, under a constant CPU quota. In the control none join.
  link-saturation   the audience grows to 123% of a link with a queue of 100 ms (needs root). In the control it is 47%.
  short-queue       the audience uses 57% of a link with a queue of 12 ms (needs root), or of 400 ms in the control.
  small-responses   parts of 5 kB outgrow a link with an MTU of 1500 (needs root). In the control they use 45% of it.
                    A second argument replaces its queue of 100 ms.
  failover-silent   one of two lightly loaded edges is paused. In the control it is killed.
  scattered-rewind  rewinders spread over a window that exceeds the caches. In the control the caches hold it.
Expected: P2a, P3a and P3b hold, and at least 99% of the protected viewers never stall. These are the oldest, the
moved or the rewinding viewers. A void run exits with 3.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from support.environment import BINARY, IS_CONTROL, SetupError, VoidRun
from support.runner import run_case
from support.scenario import Result, create_directory, run_scenario

MIN_STALL_FREE_PERCENT = 99
CONSTANT_QUOTA = '[[fault]]\nkind = "cpu-limit"\ntarget = "edge-1"\nat_s = 11.5\ncpu_cores = 0.16\n'


def read_scenario(name):
    return Path(f"tests/cases/edge/{name}.toml").read_text().replace("prefill_s = 7200", "prefill_s = 300")


def remove_group(text, name):
    return "\n[[".join(table for table in text.split("\n[[") if f'name = "{name}"' not in table)


def run_behind_link(directory, text, mbit_per_s, queue_ms, viewer_count):
    path, output_directory = directory / "scenario.toml", directory / "output"
    path.write_text(text)
    arguments = [mbit_per_s, 125 * mbit_per_s * queue_ms, output_directory, BINARY, path, "--viewers", viewer_count]
    command = ["bench/packet-link", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return Result(0, json.loads((output_directory / "report.json").read_text()), "")


def run_mode(directory, mode):
    text = read_scenario({"short-queue": "link-saturation", "whole-segments": "half-cpu"}.get(mode, mode))
    if mode == "link-saturation" and IS_CONTROL:
        return run_behind_link(directory, remove_group(text, "arrivals"), 500, 100, 63)
    if mode == "link-saturation":
        return run_behind_link(directory, text, 500, 100, 163)
    if mode == "small-responses":
        os.environ["LINK_MTU"] = "1500"
        queue_ms = next((int(argument) for argument in sys.argv[2:] if argument.isdigit()), 100)
        text, viewer_count = (remove_group(text, "arrivals"), 250) if IS_CONTROL else (text, 650)
        return run_behind_link(directory, text, 100, queue_ms, viewer_count)
    if mode == "short-queue":
        return run_behind_link(directory, remove_group(text, "arrivals"), 1000, 400 if IS_CONTROL else 12, 152)
    if mode in ("half-cpu", "whole-segments"):
        text = text.replace("cpu_cores = 0.5", "cpu_cores = 0.14").replace("viewers = 1000", "viewers = 100", 1)
        if mode == "whole-segments":
            text = text.replace("whole_segment_share = 0.1", "whole_segment_share = 1")
            text = text.replace("no_hints_share = 0.4", "").replace("viewers = 1000", "viewers = 1400")
        text = remove_group(text, "newest-half") if IS_CONTROL else text
    elif mode == "slow-ramp-3x":
        text = text.replace("viewers = 1000", "viewers = 100").replace("viewers = 4000", "viewers = 1000")
        text = (remove_group(text, "arrivals") if IS_CONTROL else text) + CONSTANT_QUOTA
    elif mode == "retrying-arrivals":
        text = remove_group(text, "arrivals") if IS_CONTROL else text
    elif mode == "failover-silent":
        # The number of stalls depends on the offset of the pause in a segment: 0 to 55 at 16 s, about 60 at 17.7 s.
        text = text.replace("viewers = 500", "viewers = 100").replace("at_s = 16", "at_s = 17.7")
        text = text.replace('"pause"', '"kill"') if IS_CONTROL else text
    elif mode == "scattered-rewind":
        cache = f"cache_mib = {512 if IS_CONTROL else 64}"
        text = text.replace("_s = 600", "_s = 150").replace("cache_mib = 256", f"{cache}\n[config.edge]\n{cache}")
        text = text.replace("viewers = 1000", "viewers = 50", 1).replace("viewers = 1000", "viewers = 700")
    else:
        raise SetupError(f"unknown mode={mode}")
    return run_scenario(directory, text)


def find_bug(directory):
    mode = sys.argv[1]
    result = run_mode(directory, mode)
    if not (report := result.report):
        raise SetupError(result.stderr)
    if mode == "failover-silent":
        percent = 100 - report["measurements"]["stalled_displaced_viewers"]  # The failed edge has 100 viewers.
    else:
        percent = report["groups"]["rewinders" if mode == "scattered-rewind" else "oldest-half"]["stall_free_percent"]
    counts = {predicate: result.count_violations(predicate) for predicate in ("P2a", "P3a", "P3b")}
    description = f"the protected viewers have stall_free_percent={percent:.1f}; violations={counts}"
    if report["failures"]:
        raise SetupError(f"{report['failures']}; {description}")
    if report["verdict"] == "void":
        raise VoidRun(f"{report['notes']}; {description}")
    return description if percent < MIN_STALL_FREE_PERCENT or any(counts.values()) else None


run_case(find_bug, create_directory())
