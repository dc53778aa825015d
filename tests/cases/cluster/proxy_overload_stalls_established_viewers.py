"""An overloaded edge behind a proxy must keep serving the established viewers that fit.

Promise: the newest viewers wait, the others notice nothing, and P3a and P3b of docs/promises.md hold.
Trigger: 100 players share each HTTP/2 connection, and parts are thin. edge-2 is killed, which doubles the audience of
edge-1, while edge-1 gets a CPU quota of 1.2 times what its own viewers need. The control has the quota without the kill.
Expected: no violation of P3a or P3b, and at least 97% of the older half of edge-1's own viewers never stall. The viewers
that come from edge-2 may be refused or delayed.
"""

from support.environment import IS_CONTROL
from support.pinned_scenario import get_edge_cpu_cores, read_scenario, remove_tables, run_pinned, split_cpus
from support.runner import run_case
from support.scenario import create_directory

VIEWERS_PER_FLEET_CPU = 1000
QUOTA_FACTOR = 1.2
MIN_STALL_FREE_PERCENT = 97


def find_bug(directory):
    text = read_scenario("proxy-failover-under-quota")
    viewer_count = VIEWERS_PER_FLEET_CPU * len(split_cpus()[1])
    calibration = run_pinned(directory, remove_tables(text, "kind = "), "--viewers", viewer_count, "--duration", 13)
    cpu_cores = QUOTA_FACTOR * get_edge_cpu_cores(calibration)
    text = text.replace("cpu_cores = 0.15", f"cpu_cores = {cpu_cores:.3f}")
    text = remove_tables(text, 'kind = "kill"') if IS_CONTROL else text
    result = run_pinned(directory, text, "--viewers", viewer_count)
    percents = {name: round(group["all_stall_free_percent"], 1) for name, group in result.report["groups"].items()}
    counts = {predicate: result.count_violations(predicate) for predicate in ("P3a", "P3b")}
    description = f"cpu_cores={cpu_cores:.3f} all_stall_free_percent={percents} violations={counts}"
    print(description)
    return description if percents["oldest"] < MIN_STALL_FREE_PERCENT or any(counts.values()) else None


if __name__ == "__main__":
    run_case(find_bug, create_directory())
