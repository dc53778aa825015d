"""The space of deleted, expired or rejected parts does not return while other streams hold half of each part file.

Promise: OR-13, "the space of expired parts, deleted streams and rejected uploads returns within a minute",
and "each origin needs disk for the sum of all bitrates times the window" (docs/origin.md, Settings).
Trigger: two streams are published at the same time, with 55% and 45% of the bytes. The second is deleted.
With --expire it has window_s=6 instead, and expires. With --reject it has ended, so its uploads get 409.
Expected: 60 s later (75 s are allowed here) at least half of its 90 MB is free on each origin.
--control publishes the second stream after the first, and not at the same time.
"""

import asyncio
import sys

from audit_support import get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream, measure_part_files, require_success

USES_EXPIRY, USES_REJECTION = "--expire" in sys.argv, "--reject" in sys.argv
PART_COUNT, KEPT_PART_BYTES, REMOVED_PART_BYTES = 200, 550_000, 450_000


async def run_scenario(cluster) -> None:
    kept = await Stream(cluster, "kept").create()
    removed = await Stream(cluster, "removed", window_s=6 if USES_EXPIRY else 7200).create()
    if USES_REJECTION:
        require_success(await removed.send_request("POST", "/end"), "end of the stream")
    uploads = [(kept, KEPT_PART_BYTES), (removed, REMOVED_PART_BYTES)] * PART_COUNT
    for stream, size in sorted(uploads, key=lambda upload: upload[0].name) if IS_CONTROL else uploads:
        if (response := await stream.put_part(size)).status != 409:
            require_success(response, "part upload")
    get_sizes = lambda: [measure_part_files(cluster, origin) // 1_000_000 for origin in cluster.origins]
    log_event(f"part files {get_sizes()} MB")
    if USES_EXPIRY:
        await asyncio.sleep(18)
    elif not USES_REJECTION:
        require_success(await removed.send_request("DELETE", ""), "deletion")
    limit_mb = PART_COUNT * (KEPT_PART_BYTES + REMOVED_PART_BYTES // 2) // 1_000_000
    start = get_time()
    while get_time() < start + 75 and max(get_sizes()) > limit_mb:
        await asyncio.sleep(1)
    message = f"after {get_time() - start:.0f} s the part files have {get_sizes()} MB; the remaining stream has {PART_COUNT * KEPT_PART_BYTES // 1_000_000} MB"
    log_event(message)
    if max(get_sizes()) > limit_mb:
        cluster.add_violation("space", message)


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
