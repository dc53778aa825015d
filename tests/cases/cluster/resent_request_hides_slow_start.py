"""Named media that takes 2.5 s to start must break P3a, also if the fleet sends its request again.

Promise: FL-4 and FL-8, for P3a ("Media that an edge has named starts within 1 s at that edge").
Trigger: for 2 named segments, a proxy holds the request for 2.5 s and then closes the kept-alive connection. It answers
the repeated request at once. The control holds the request for 2.5 s and then answers it.
Expected: `livetier check` reports a violation of P3a, as in the control.
"""

import time

from checker_support import IS_CONTROL, MASTER_PATH, SetupError, is_segment, run_case, stop_process


def find_bug(cluster):
    publisher = cluster.start_publisher()
    targets, held_targets = [], []

    def handle_request(target):
        if is_segment(target) and "/a0/" not in target and target not in targets:
            targets.append(target)
            if len(targets) in (4, 7):
                held_targets.append(target)
                time.sleep(2.5)
                if not IS_CONTROL:
                    return None
        return cluster.fetch(target)

    url = cluster.start_proxy(handle_request) + MASTER_PATH
    cluster.run_fleet(url, "--set", "whole_segment_share=1", viewer_count=1, duration_s=18)
    stop_process(publisher)
    if not held_targets:
        raise SetupError("the viewer requested fewer than 4 segments")
    if not cluster.run_check().is_rejected("P2d", "P3a"):
        return f"{len(held_targets)} named segments started after 2.5 s, and P3a passed"


run_case(find_bug)
