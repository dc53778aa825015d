"""`fleet` and `check` must judge the responses to steering requests. Usage: steering_errors_pass.py [body] [--control]

Promise: FL-2 and P2d ("No error but 503 with Retry-After").
Trigger: every steering manifest gets 500, or with `body` a 200 that is not JSON. The control forwards it.
Expected: a violation of P2d.
"""

import sys

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    Cluster,
    Response,
    find_false_violation,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster: Cluster) -> str | None:
    publisher, failed_targets = cluster.start_publisher(), []

    def handle_request(target: str) -> Response:
        if "steering.json" in target and not IS_CONTROL:
            failed_targets.append(target)
            return Response(200, b"<html>") if "body" in sys.argv else Response(500)
        response = cluster.fetch(target)
        if "master.m3u8" in target or "steering.json" in target:
            response.body = response.body.replace(b"localhost:%d" % cluster.edge_port, b"localhost:%d" % PROXY_PORT)
        return response

    fleet = cluster.run_fleet(
        cluster.start_proxy(handle_request) + MASTER_PATH, "--set", "steering=true", "--promises-only", duration_s=8
    )
    stop_process(publisher)
    check = cluster.run_check("--promises-only")
    require_trigger(len(failed_targets), "failed steering requests")
    if IS_CONTROL:
        return find_false_violation(fleet, check)
    return None if check.is_rejected("P2d") else f"{len(failed_targets)} wrong responses to steering requests pass P2d"


run_case(find_bug)
