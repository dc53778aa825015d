"""A 404 or an invalid body for the multivariant playlist of a live stream must break P2d.

Promise: FL-2 (docs/fleet.md: "No error but 503 with Retry-After, no invalid playlist", judged on every response), and
P2d ("never gets other content, 404, 410 or 429").
Trigger: a proxy answers every second request for master.m3u8 wrongly: with 404, with 200 and an HTML page, or with
200 and the playlist cut in mid-line. `--mode=404`, `--mode=html` or `--mode=cut` selects only one of them.
Expected: `livetier fleet` or `livetier check` reports a violation.
"""

import itertools
import sys

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    Response,
    find_false_violation,
    require_trigger,
    run_case,
    stop_process,
)

MODES = [argument[7:] for argument in sys.argv if argument.startswith("--mode=")] or ["404", "html", "cut"]


def find_bug(cluster):
    publisher = cluster.start_publisher()
    request_indexes, modes, applied_modes = itertools.count(), itertools.cycle(MODES), []

    def handle_request(target):
        response = cluster.fetch(target)
        if IS_CONTROL or not target.startswith(MASTER_PATH) or next(request_indexes) % 2 == 0:
            return response
        applied_modes.append(mode := next(modes))
        return {
            "404": Response(404),
            "html": Response(200, b"<html>Bad gateway</html>"),
            "cut": Response(200, response.body[:5]),
        }[mode]

    fleet = cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, viewer_count=7)
    stop_process(publisher)
    require_trigger(len(applied_modes), f"wrong responses {sorted(set(applied_modes))}")
    results = [fleet, cluster.run_check()]
    if IS_CONTROL:
        return find_false_violation(*results)
    if not any(result.is_rejected("P1a", "P1b", "P2d") for result in results):
        return f"{len(applied_modes)} wrong responses for master.m3u8, and P2d passed"


run_case(find_bug)
