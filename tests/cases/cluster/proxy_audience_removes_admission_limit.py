"""A saturated edge behind a proxy must keep refusing new viewers.

Promise: a full edge refuses new viewers, the others notice nothing, and P3a and P3b of docs/promises.md hold.
Trigger: 100 players share each HTTP/2 connection, and parts are thin. The edge has a constant CPU quota of 1.45 times
what its established viewers need. Twice as many viewers arrive in 16 s. No node fails. In the control nobody arrives.
Expected: no violation of P3a or P3b, and at least 97% of the established viewers never stall. Any arrival may be refused.
"""

from support.environment import IS_CONTROL
from support.pinned_scenario import get_edge_cpu_cores, read_scenario, remove_tables, run_pinned, split_cpus
from support.runner import run_case
from support.scenario import create_directory

ESTABLISHED_VIEWERS_PER_FLEET_CPU = 500
TOTAL_VIEWER_FACTOR = 3
QUOTA_FACTOR = 1.45
MIN_STALL_FREE_PERCENT = 97


def find_bug(directory):
    text = read_scenario("proxy-growth-under-quota")
    established_count = ESTABLISHED_VIEWERS_PER_FLEET_CPU * len(split_cpus()[1])
    calibration_text = remove_tables(remove_tables(text, 'name = "arrivals"'), "kind = ")
    calibration = run_pinned(directory, calibration_text, "--viewers", established_count, "--duration", 13)
    cpu_cores = QUOTA_FACTOR * get_edge_cpu_cores(calibration)
    text = text.replace("cpu_cores = 0.2", f"cpu_cores = {cpu_cores:.3f}")
    if IS_CONTROL:
        result = run_pinned(directory, remove_tables(text, 'name = "arrivals"'), "--viewers", established_count)
    else:
        result = run_pinned(directory, text, "--viewers", TOTAL_VIEWER_FACTOR * established_count)
    groups = result.report["groups"]
    percents = {name: round(group.get("all_stall_free_percent", 100), 1) for name, group in groups.items()}
    counts = {predicate: result.count_violations(predicate) for predicate in ("P3a", "P3b")}
    description = f"cpu_cores={cpu_cores:.3f} all_stall_free_percent={percents} violations={counts}"
    print(description)
    return description if percents["established"] < MIN_STALL_FREE_PERCENT or any(counts.values()) else None


if __name__ == "__main__":
    run_case(find_bug, create_directory())
