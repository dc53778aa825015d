"""A part file that had one I/O error at start is neither counted nor deleted while the process runs.

Promises: CF-5 (`max_disk_bytes` is an upper bound) and OR-13 (the space of deleted streams returns within a minute).
Trigger: origin-1 restarts with 50 MB of parts and `max_disk_bytes` = 70 MB. Its first fdatasync fails once with EIO.
The operator then deletes the stream.
Expected: the part files never exceed 70 MB, and are gone within 60 s of the deletion (the script waits 70 s).
--control injects no error.
"""

import asyncio

from audit_support import log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, measure_part_files, require_success
from storeleads_support import inject_one_disk_error

MAX_DISK_BYTES = 70_000_000


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    for _ in range(5):
        require_success(await stream.post_batch(10, 1_000_000), "batch upload")
    await asyncio.sleep(2)
    if not IS_CONTROL:
        inject_one_disk_error(cluster, ["origin-1"], "fdatasync", 1)
    cluster.restart_nodes(["origin-1"])
    is_ready = await cluster.wait_until_ready(cluster.origins)
    await asyncio.sleep(1)
    used_bytes, reported_bytes = (
        measure_part_files(cluster, "origin-1"),
        (await cluster.get_metrics("origin-1")).get("origin_stored_bytes"),
    )
    log_event(f"origin-1: ready={is_ready} used_bytes={used_bytes} origin_stored_bytes={reported_bytes}")
    if used_bytes > MAX_DISK_BYTES:
        cluster.add_violation("limit", f"origin-1 uses {used_bytes} bytes with max_disk_bytes={MAX_DISK_BYTES}")
    require_success(await stream.send_request("DELETE", ""), "stream deletion")
    if not await wait_until(lambda: measure_part_files(cluster, "origin-1") < 1_000_000, 70):
        cluster.add_violation(
            "space",
            f"70 s after the deletion the origins use {[measure_part_files(cluster, name) for name in cluster.origins]} bytes",
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, settings=f"[origin]\nmax_disk_bytes = {MAX_DISK_BYTES}\n")
