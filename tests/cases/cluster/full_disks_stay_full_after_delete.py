"""After the disks are full, deleting a stream frees nothing, and ingest keeps getting 507.

Promise: OR-13, "the space of expired parts, deleted streams and rejected uploads returns within a minute",
and IN-9, "507: free space, and send it again".
Trigger: two streams are published at the same time, `large` with 90% of the bytes and `small` with 10%,
until a part gets 507. The operator then deletes `large`.
Expected: within 60 s (75 s are allowed here) the parts of `small` are accepted again.
Options: --tmpfs fills real 160 MiB file systems (needs root) in place of `origin.max_disk_bytes`.
--control deletes `large` when the disks are 80% full.
"""

import asyncio
import contextlib
import sys

from audit_support import get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream, measure_part_files, mount_small_disks, require_success

USES_TMPFS = "--tmpfs" in sys.argv
CAPACITY_BYTES = 150 << 20


async def run_scenario(cluster) -> None:
    with mount_small_disks(cluster, cluster.origins, 160) if USES_TMPFS else contextlib.nullcontext():
        await cluster.start()
        large, small = await Stream(cluster, "large").create(), await Stream(cluster, "small").create()
        for _ in range(400):
            large_response, response = await large.put_part(900_000), await small.put_part(100_000)
            if response.status == 507 or (
                IS_CONTROL and measure_part_files(cluster, "origin-1") > 0.8 * CAPACITY_BYTES
            ):
                break
        else:
            raise RuntimeError(f"no 507 after 400 MB: {large_response.describe()}")
        get_sizes = lambda: [measure_part_files(cluster, origin) >> 20 for origin in cluster.origins]
        log_event(
            f"part files {get_sizes()} MiB; `small` has {small.positions['v0'] // 10} MB; its last upload: {response.describe()}"
        )
        require_success(await large.send_request("DELETE", ""), "deletion")
        deadline = get_time() + 75
        while get_time() < deadline:
            await asyncio.sleep(1)
            if max(get_sizes()) < 75:
                break
        response = await small.put_part(100_000)
        log_event(
            f"{get_time() - deadline + 75:.0f} s after the deletion: part files {get_sizes()} MiB; upload: {response.describe()}"
        )
        if not response.is_success:
            cluster.add_violation(
                "space", f"75 s after 90% of the data was deleted, the upload gets {response.describe()}"
            )


if __name__ == "__main__":
    run_audit(
        run_scenario,
        start_cluster=False,
        shield_count=1,
        edge_count=1,
        settings="" if USES_TMPFS else f"[origin]\nmax_disk_bytes = {CAPACITY_BYTES}\n",
    )
