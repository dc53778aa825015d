"""A rendition report that names a part which was never published must break P3a.

Promise: FL-4 and FL-8, for P3a ("No playlist entry or rendition report precedes its part's publication").
Trigger: a proxy adds 100 to LAST-MSN in every EXT-X-RENDITION-REPORT. The control adds 2.
Expected: `livetier check` reports a violation of P3a, as in the control.
"""

import re

from checker_support import IS_CONTROL, MASTER_PATH, is_media_playlist, require_trigger, run_case, stop_process

MSN_OFFSET = 2 if IS_CONTROL else 100


def find_bug(cluster):
    publisher = cluster.start_publisher()
    report_counts = []

    def handle_request(target):
        response = cluster.fetch(target)
        if is_media_playlist(target):
            response.body, count = re.subn(
                rb"LAST-MSN=(\d+)", lambda match: b"LAST-MSN=%d" % (int(match[1]) + MSN_OFFSET), response.body
            )
            report_counts.append(count)
        return response

    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH)
    stop_process(publisher)
    require_trigger(sum(report_counts), "rendition reports ahead of the publisher")
    result = cluster.run_check()
    has_proof = result.report and any("report" in proof["text"] for proof in result.get_promise("P3a")["proofs"])
    if not has_proof and not result.is_rejected("P2b"):
        return f"every rendition report is {MSN_OFFSET} segments ahead, and P3a has no such violation"


run_case(find_bug)
