"""An edge with a path and no overload that refuses one kind of request for good must break a promise.

Usage: unjudged_refusals_pass.py MODE [--control]
Promise: P2d ("Refuse for ever? ... breaks P3b or P4 whenever a path exists"), P3a and P3b.
Trigger: after 80 parts of a run of 22 s, a proxy answers 503 with Retry-After to
  video        every reload of a video track
  audio        every reload of the audio track
  retry-after  every reload, with Retry-After: 30
  hint         every request for a part that no playlist has named yet
  init         every initialization section, while viewers keep joining
  master       every multivariant playlist, while viewers keep joining
The control refuses every reload with Retry-After: 1, which the checker does report.
Expected: `livetier check --promises-only` reports a violation that names those refusals.
"""

import re
import sys
from urllib.parse import urljoin

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    Response,
    is_media_playlist,
    is_part,
    require_trigger,
    run_case,
    stop_process,
)

MODE = "all" if IS_CONTROL else sys.argv[1]


def find_bug(cluster):
    publisher, refused_targets, named_parts = cluster.start_publisher(), [], set()
    served_parts = []

    def is_refused(target):
        path = target.partition("?")[0]
        return {
            "all": is_media_playlist(path),
            "retry-after": is_media_playlist(path),
            "video": is_media_playlist(path) and re.search(r"/v\d+/", path),
            "audio": is_media_playlist(path) and re.search(r"/a\d+/", path),
            "hint": is_part(path) and path not in named_parts,
            "init": path.endswith(".mp4"),
            "master": path == MASTER_PATH,
        }[MODE]

    def handle_request(target):
        if len(served_parts) > 80 and is_refused(target):
            refused_targets.append(target)
            return Response(503, headers={"Retry-After": 30 if MODE == "retry-after" else 1})
        response = cluster.fetch(target)
        if is_part(target):
            served_parts.append(target)
        if is_media_playlist(target):
            uris = re.findall(r'#EXT-X-PART:.*URI="([^"?]*)', response.body.decode())
            named_parts.update(urljoin(target, uri) for uri in uris)
        return response

    arguments = ["--set", "churn_per_s=0.3"] if MODE in ("init", "master") else []
    cluster.run_fleet(cluster.start_proxy(handle_request) + MASTER_PATH, *arguments, duration_s=22)
    stop_process(publisher)
    require_trigger(len(refused_targets), "refused requests")
    result = cluster.run_check("--promises-only")
    promises = [promise for promise in result.report["promises"] if promise["id"][0] == "P"]
    proofs = [proof["text"] for promise in promises for proof in promise["proofs"]]
    print(f"stall_free_percent={result.report['measurements'].get('stall_free_percent')}")
    if not result.report["failures"] and not any(re.search("failed every|refused|503", text) for text in proofs):
        return f"no proof names any of {len(refused_targets)} refusals, and the verdict is {result.report['verdict']}"


run_case(find_bug)
