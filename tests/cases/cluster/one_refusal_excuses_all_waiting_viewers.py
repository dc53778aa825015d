"""In a scheduled overload, a refusal must excuse only the viewer that was refused.

Promise: P3b, whose exception is "viewers that were refused in a scheduled overload" (docs/promises.md).
Trigger: a proxy holds the reloads of 8 viewers for 3 s, and refuses one reload with `Retry-After: 3`. The run file
schedules an overload. The control refuses none.
Expected: `livetier check` reports a violation of P3b.
"""

import threading
import time

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    Response,
    SetupError,
    is_media_playlist,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher, held_targets, refusal_permit = cluster.start_publisher(), [], threading.Lock()
    start = time.time()

    def handle_request(target):
        if is_media_playlist(target) and 0 < (remaining_s := start + 9 - time.time()) < 3:
            if not IS_CONTROL and refusal_permit.acquire(blocking=False):
                return Response(503, headers={"Retry-After": 3})
            held_targets.append(target)
            time.sleep(remaining_s)
        return cluster.fetch(target)

    url = cluster.start_proxy(handle_request) + MASTER_PATH
    cluster.run_fleet(url, "--set", "silence_timeout_s=10", viewer_count=8)
    stop_process(publisher)
    require_trigger(len(held_targets), "held reloads")
    overload = f'[[fault]]\nkind = "overload"\ntarget = "edge-1"\nstart = {start}\nend = {time.time()}\n'
    result = cluster.run_check(extra_text=overload)
    if not result.report:
        raise SetupError(result.stderr)
    if not result.count_violations("P3b"):
        return f"{len(held_targets)} reloads were held for up to 3 s and not refused, and P3b has no violation"


run_case(find_bug)
