"""P3b must still be judged after a part that was committed, but whose acknowledgement the publisher never got.

Promise: FL-4 and FL-8, for P3b. An uncertain upload that a playlist names counts as published (P1c).
Trigger: the origin's replies are dropped for 1 s, the publisher gets SIGTERM, and a second publisher continues the
stream. Then the fleet plays through a proxy that delays every playlist by 2.5 s, which is 7 parts. The control drops
no reply.
Expected: `livetier check` reports a violation of P3b, as in the control.
"""

import threading
import time

from checker_support import IS_CONTROL, MASTER_PATH, is_media_playlist, run_case, run_command, stop_process


def find_bug(cluster):
    is_dropping_replies = threading.Event()
    publisher = cluster.start_publisher("--origin", cluster.start_ingest_proxy(is_dropping_replies))
    if not IS_CONTROL:
        is_dropping_replies.set()
    time.sleep(1)
    stop_process(publisher)
    publisher = cluster.start_publisher(prefill_s=0)
    time.sleep(3)

    def handle_request(target):
        response = cluster.fetch(target)
        time.sleep(2.5 * is_media_playlist(target))
        return response

    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, "--promises-only", duration_s=14)
    stop_process(publisher)
    result = run_command("check", cluster.run_directory, "--promises-only")
    if result.report and result.get_promise("P3b")["status"] == "passed":
        trail_parts = result.report["measurements"].get("playlist_trail_parts")
        return f"playlists trail by 7 parts or more, and P3b passed with playlist_trail_parts={trail_parts}"


run_case(find_bug)
