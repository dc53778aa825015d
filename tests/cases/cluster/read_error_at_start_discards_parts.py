"""One transient read error at start permanently discards the remainder of a part file.

Usage: read_error_at_start_discards_parts.py [--all-origins] [--wait] [--control]
Promises: OR-7 ("a read fails: the copy is kept until it is replaced; peers do not count it as lost"), OR-8 and P4a.
Trigger: origin-3 is cut off while origin-1 and origin-2 acknowledge 30 parts. All three crash, and origin-2 loses its disk.
At the next start exactly one pread of origin-1 fails with EIO. No byte on its disk is damaged.
--all-origins: no partition and no lost disk. All three restart, and each gets one EIO, as on shared network storage.
--wait gives garbage collection 45 s, in which it deletes the intact bytes.
Expected: every acknowledged part is fetchable, at the latest after a further restart without any error.
--control injects no error.
"""

import asyncio
import sys

from audit_support import LINK_RESET, empty_caches, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success
from storeleads_support import count_stored_bodies, count_unfetchable_parts, inject_one_disk_error

AFFECTS_ALL_ORIGINS = "--all-origins" in sys.argv


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final", origins=cluster.origins[:2]).create()
    if not AFFECTS_ALL_ORIGINS:
        cluster.set_links(cluster.origins[:2], ["origin-3"], LINK_RESET)
        await asyncio.sleep(1)
    for _ in range(30):
        require_success(await stream.put_part(20_000), "part upload")
    await asyncio.sleep(1)
    for name in cluster.origins:
        cluster.kill_node(name)
    cluster.set_links(cluster.origins, cluster.origins)
    if not AFFECTS_ALL_ORIGINS:
        cluster.wipe_disk("origin-2")
    if not IS_CONTROL:
        # The scan reads a header and a body for each part, so call 7 reads the fourth header.
        inject_one_disk_error(cluster, cluster.origins if AFFECTS_ALL_ORIGINS else ["origin-1"], "pread", 7)
    cluster.restart_nodes(cluster.origins)
    await asyncio.sleep(1)
    cluster.environments.clear()
    log_event(f"all origins ready: {await cluster.wait_until_ready(cluster.origins, 10)}")
    log_event(
        f"acknowledged parts in the files of origin-1: {count_stored_bodies(cluster, 'origin-1', stream.bodies.values())} of 30"
    )
    await asyncio.sleep(45 if "--wait" in sys.argv else 2)
    cluster.restart_nodes(cluster.origins)
    assert await cluster.wait_until_ready(cluster.origins), "the origins are not ready after a restart without errors"
    await empty_caches(cluster)
    lost_count = await count_unfetchable_parts(cluster, stream.bodies)
    log_event(
        f"origin_lost_parts: {[(await cluster.get_metrics(name))['origin_lost_parts'] for name in cluster.origins]}; "
        f"in the files of origin-1: {count_stored_bodies(cluster, 'origin-1', stream.bodies.values())} of 30"
    )
    if lost_count:
        cluster.add_violation(
            "lost",
            f"{lost_count} of {len(stream.bodies)} acknowledged parts are not fetchable after a restart without errors",
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
