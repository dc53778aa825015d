"""A failed run must not pass once the publisher's record is missing from its directory.

Promise: docs/promises.md, "Verdicts": a run passes only if there was evidence.
Trigger: after 80 parts, a proxy refuses every reload, which breaks P3b. The directory has a run file with all nodes,
but the publisher's file is not copied into it. The control keeps that file.
Expected: `livetier check --promises-only` reports a failure or that violation.
"""

from checker_support import IS_CONTROL, MASTER_PATH, Response, is_media_playlist, is_part, run_case, stop_process


def find_bug(cluster):
    publisher, served_parts = cluster.start_publisher(), []

    def handle_request(target):
        if is_part(target):
            served_parts.append(target)
        if len(served_parts) > 80 and is_media_playlist(target):
            return Response(503, headers={"Retry-After": 1})
        return cluster.fetch(target)

    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH)
    stop_process(publisher)
    if not IS_CONTROL:
        (path,) = cluster.run_directory.glob("uploads-*")
        path.unlink()
    result = cluster.run_check("--promises-only")
    if not result.is_rejected("P3b"):
        return f"the record is missing, the report lists no failure, and the verdict is {result.report['verdict']}"


run_case(find_bug)
