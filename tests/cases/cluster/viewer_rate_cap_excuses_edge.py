"""K3: a rate cap on the viewers' links that never binds must excuse nothing.

Promise: FL-4, for P3a ("A 503 or a reset needs a lost path or a scheduled overload").
Trigger: a proxy refuses named parts with 503, and the run file lists a rate cap of 100 Gbit/s between the edge and its
viewers. The control's run file has no fault.
Expected: `livetier check` reports a violation of P3a, as in the control.
"""

import time

from checker_support import IS_CONTROL, MASTER_PATH, SetupError, create_refusing_handler, run_case, stop_process


def find_bug(cluster):
    publisher, refused_targets = cluster.start_publisher(), []
    rate_cap = f'[[fault]]\nkind = "rate-cap"\ntarget = "edge-1"\npeers = "viewers"\nmbit_per_s = 100000\nstart = {time.time()}\n'
    url = cluster.start_proxy(create_refusing_handler(cluster, refused_targets)) + MASTER_PATH
    cluster.run_fleet(url, "--set", "no_hints_share=1")
    stop_process(publisher)
    if not refused_targets:
        raise SetupError("the proxy refused no part")
    result = cluster.run_check("--promises-only", extra_text="" if IS_CONTROL else rate_cap)
    if not result.report:
        raise SetupError(result.stderr)
    if not result.is_rejected("P3a"):
        return f"{len(refused_targets)} named parts got 503, and P3a is {result.get_promise('P3a')['status']}"


run_case(find_bug)
