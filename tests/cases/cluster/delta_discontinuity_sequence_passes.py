"""A delta playlist whose EXT-X-DISCONTINUITY-SEQUENCE contradicts its base must break P2b.

Promise: FL-2 (docs/fleet.md: "Each number keeps its path, duration, stated or derived date and discontinuity count, in
deltas too").
Trigger: from 4 s on, a proxy changes EXT-X-DISCONTINUITY-SEQUENCE from 0 to 7. The players use deltas, as by default. In
the control they use full playlists.
Expected: a violation of P2b, as in the control.
"""

import time

from checker_support import IS_CONTROL, MASTER_PATH, require_trigger, run_case, stop_process


def find_bug(cluster):
    publisher = cluster.start_publisher(prefill_s=40)
    start_time, wrong_targets = time.time(), []

    def handle_request(target):
        response = cluster.fetch(target)
        if time.time() > start_time + 4 and (
            b"#EXT-X-SKIP" in response.body or IS_CONTROL and b"#EXTINF" in response.body
        ):
            response.body = response.body.replace(b"DISCONTINUITY-SEQUENCE:0", b"DISCONTINUITY-SEQUENCE:7")
            wrong_targets.append(target)
        return response

    fleet = cluster.run_fleet(
        cluster.start_proxy(handle_request) + MASTER_PATH, "--set", f"deltas={str(not IS_CONTROL).lower()}"
    )
    stop_process(publisher)
    require_trigger(len(wrong_targets), "playlists with a wrong discontinuity count")
    if not any(result.is_rejected("P2b") for result in (fleet, cluster.run_check())):
        return f"{len(wrong_targets)} playlists have another discontinuity count, and P2b passed"


run_case(find_bug)
