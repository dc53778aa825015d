"""A playlist that ends a stream which the publisher never ended must fail the run.

Promise: FL-2 and FL-4, for P2c ("names the requested part or a later one, unless the stream has ended"), P3b and D3.
Trigger: 6 s into a run of 20 s, a proxy appends EXT-X-ENDLIST to every media playlist. The publisher continues, and
its record has no end. Every viewer stops receiving media.
Expected: `livetier check`, with the publisher's record, reports a violation.
"""

import re
import time

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    find_false_violation,
    is_media_playlist,
    is_part,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher = cluster.start_publisher()
    start_time, ended_targets, part_times = time.time(), [], []

    def handle_request(target):
        response = cluster.fetch(target)
        if is_part(target):
            part_times.append(time.time() - start_time)
        if not IS_CONTROL and is_media_playlist(target) and response.status == 200 and time.time() > start_time + 6:
            response.body = re.sub(rb"#EXT-X-PRELOAD-HINT.*\n", b"", response.body) + b"#EXT-X-ENDLIST\n"
            ended_targets.append(target)
        return response

    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, duration_s=20)
    stop_process(publisher)
    require_trigger(len(ended_targets), "playlists with a false EXT-X-ENDLIST")
    print(f"the last part was delivered {max(part_times):.1f} s into a run of 20 s")
    result = cluster.run_check()
    if IS_CONTROL:
        return find_false_violation(result)
    # A busy machine can break P3b before the trigger, so only a later proof counts.
    has_late_proof = result.report and any(proof["time_s"] > 7 for proof in result.get_promise("P3b")["proofs"])
    if not has_late_proof and not result.is_rejected("P2a", "P2b", "P2c", "P2d"):
        return f"no viewer got media for the last 13 s of a live stream, and the verdict is {result.report['verdict']}"


run_case(find_bug)
