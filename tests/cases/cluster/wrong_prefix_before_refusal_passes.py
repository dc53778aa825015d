"""An incomplete body that is not a prefix of the right bytes must break P1b, whatever the next attempt gets.

Promise: FL-2 (docs/fleet.md: "An incomplete one is a prefix of the right bytes", judged on every response).
Trigger: for 3 parts, a proxy sends the first quarter of another rendition's part and closes the connection. It answers
the first retry with 503 and Retry-After, and the second with the right bytes. The control omits the 503.
Expected: a violation of P1b, as in the control.
"""

import threading

from checker_support import IS_CONTROL, MASTER_PATH, Response, SetupError, is_part, run_case, stop_process


def find_bug(cluster):
    publisher = cluster.start_publisher()
    attempt_counts, wrong_targets, lock = {}, [], threading.Lock()

    def handle_request(target):
        if not is_part(target) or "/v0/" not in target:
            return cluster.fetch(target)
        with lock:
            attempt_counts[target] = attempt_counts.get(target, 0) + 1
            is_selected = list(attempt_counts).index(target) in (10, 20, 30)
        if is_selected and attempt_counts[target] == 1:
            response = cluster.fetch(target.replace("/v0/", "/v1/"))
            response.truncated_length = len(response.body) // 4
            wrong_targets.append(target)
            return response
        if is_selected and attempt_counts[target] == 2 and not IS_CONTROL:
            return Response(503, headers={"Retry-After": 1})
        return cluster.fetch(target)

    url = cluster.start_proxy(handle_request) + MASTER_PATH
    fleet = cluster.run_fleet(
        url,
        "--set",
        "rendition_weights=[1,0]",
        "--set",
        "fallback_after_stalls=0",
        "--promises-only",
        viewer_count=1,
        duration_s=16,
    )
    stop_process(publisher)
    print(f"incomplete responses with wrong bytes: {len(wrong_targets)}")
    if not wrong_targets:
        raise SetupError("the viewer requested fewer than 11 parts")
    if not any(result.is_rejected("P1a", "P1b", "P1c") for result in (fleet, cluster.run_check("--promises-only"))):
        return f"{len(wrong_targets)} responses had another rendition's bytes, and P1b passed"


run_case(find_bug)
