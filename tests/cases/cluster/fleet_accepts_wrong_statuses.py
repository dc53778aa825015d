"""`livetier fleet` must not report P2d as passed when valid requests get 400 or 404.

Promise: FL-2 (docs/fleet.md: "No error but 503 with Retry-After", judged online on every response) and FL-1.
Trigger, one run for each:
  reload  a proxy answers every tenth blocking reload with 400, although each asks for the very next part
  rewind  a proxy answers every segment with 404, although the rewind playlist lists it in a window of 2 hours
Expected: P2d or P3a is not "passed": a violation, or "not checked".
"""

import itertools

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    Response,
    find_false_violation,
    is_segment,
    require_trigger,
    run_case,
)

SETTINGS = {"reload": [], "rewind": ["--set", "dvr_share=1", "--set", "rewind_share=1"]}


def find_bug(cluster):
    cluster.start_publisher(prefill_s=60)
    passed_modes = []
    for index, (mode, settings) in enumerate(SETTINGS.items()):
        wrong_targets, reload_indexes = [], itertools.count(1)

        def handle_request(target, mode=mode, wrong_targets=wrong_targets, reload_indexes=reload_indexes):
            is_selected = (
                is_segment(target) if mode == "rewind" else "_HLS_msn" in target and next(reload_indexes) % 10 == 0
            )
            if IS_CONTROL or not is_selected:
                return cluster.fetch(target)
            wrong_targets.append(target)
            return Response(400 if mode == "reload" else 404)

        url = cluster.start_proxy(handle_request, PROXY_PORT + index) + MASTER_PATH
        result = cluster.run_fleet(url, *settings)
        require_trigger(len(wrong_targets), f"mode {mode}: wrong statuses")
        if IS_CONTROL:
            return find_false_violation(result)
        if result.report and result.get_promise("P2d")["status"] == "passed" and not result.is_rejected("P3a"):
            passed_modes.append(mode)
    if passed_modes:
        return f"P2d passed in the modes {passed_modes}"


run_case(find_bug)
