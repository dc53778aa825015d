"""An edge that closes the connection instead of answering a reload must break P2d or P3b.

Promise: FL-2 and FL-4, for P2d ("503 with Retry-After, or a reset once the headers are sent") and P3b ("Holding or
refusing a reload does not make it fresh").
Trigger: 6 s into a run of 20 s, a proxy starts to close the connection on every request for a media playlist, before
any response header. The run file lists no fault. No viewer learns of a new part again.
Expected: `livetier check --promises-only` reports a violation of P2d or P3b.
"""

import time

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    find_false_violation,
    is_media_playlist,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher = cluster.start_publisher()
    start_time, closed_targets = time.time(), []

    def handle_request(target):
        if not IS_CONTROL and is_media_playlist(target) and time.time() > start_time + 6:
            return closed_targets.append(target)
        return cluster.fetch(target)

    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, "--promises-only", duration_s=20)
    stop_process(publisher)
    require_trigger(len(closed_targets), "reloads that got no response")
    result = cluster.run_check("--promises-only")
    if IS_CONTROL:
        return find_false_violation(result)
    # A busy machine can break P3b before the trigger, so only a later proof counts.
    has_late_proof = result.report and any(proof["time_s"] > 7 for proof in result.get_promise("P3b")["proofs"])
    if not has_late_proof and not result.is_rejected("P2d"):
        return f"no playlist was served for 14 s with a path, and the verdict is {result.report['verdict']}"


run_case(find_bug)
