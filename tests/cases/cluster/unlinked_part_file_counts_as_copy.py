"""An origin whose files were removed keeps appending to the unlinked file, and confirms those writes as synced copies.

Usage: unlinked_part_file_counts_as_copy.py [--parts-only | --remove-directories] [--control]
Promises: OR-2 and IN-4 (no part is acknowledged with one copy), OR-10 (ready means that every part is held), and P4a.
Trigger: all files under the `data_dir` of the running origin-1 are removed (`find -type f -delete`). It repairs them and is
ready again. Then the same happens to origin-2. With all three repaired and ready, 12 more parts are acknowledged, and 3 s
later all three crash, and origin-3 returns with an empty disk.
--parts-only spares `log/`; --remove-directories acts as `rm -r data_dir/*`, after which the origin rightly stops being ready.
Expected: an origin reopens its part file or stops being ready, and no acknowledged part is lost.
--control stops each origin before its files are removed.
"""

import asyncio
import shutil
import sys

from audit_support import empty_caches, log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, require_success
from storeleads_support import count_stored_bodies, count_unfetchable_parts


def remove_files(cluster, origin: str) -> None:
    directory = cluster.get_data_directory(origin)
    if "--remove-directories" in sys.argv:
        for path in list(directory.iterdir()):
            shutil.rmtree(path)
    for path in list((directory / "parts" if "--parts-only" in sys.argv else directory).rglob("*")):
        if path.is_file():
            path.unlink()


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    for _ in range(12):
        require_success(await stream.put_part(20_000), "part upload")
    await asyncio.sleep(1)
    for name in cluster.origins[:2]:
        if IS_CONTROL:
            cluster.kill_node(name)
        remove_files(cluster, name)
        if IS_CONTROL:
            cluster.start_node(name)
        is_repaired = await wait_until(lambda: count_stored_bodies(cluster, name, stream.bodies.values()) == 12, 25)
        is_ready = await cluster.wait_until_ready(cluster.origins, 3)
        log_event(f"{name}: repaired={is_repaired}, all ready={is_ready}")
        if not (is_repaired and is_ready):
            return  # No further loss is allowed.
    old_locations = set(stream.bodies)
    for _ in range(12):
        if not (await stream.put_part(20_000)).is_success:
            return
    new_bodies = [body for location, body in stream.bodies.items() if location not in old_locations]
    counts = [count_stored_bodies(cluster, name, new_bodies) for name in cluster.origins]
    if sum(counts) < 2 * len(new_bodies):
        cluster.add_violation("copies", f"of 12 acknowledged parts, the origins' files hold {counts}")
    await asyncio.sleep(3)
    if not await cluster.wait_until_ready(cluster.origins, 1):
        return
    for name in cluster.origins:
        cluster.kill_node(name)
    cluster.wipe_disk("origin-3")
    cluster.restart_nodes(cluster.origins)
    await cluster.wait_until_ready(cluster.origins, 10)
    await empty_caches(cluster)
    if lost_count := await count_unfetchable_parts(cluster, stream.bodies):
        metrics = [(await cluster.get_metrics(name))["origin_lost_parts"] for name in cluster.origins]
        cluster.add_violation(
            "lost",
            f"{lost_count} of {len(stream.bodies)} acknowledged parts are not fetchable; origin_lost_parts={metrics}",
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
