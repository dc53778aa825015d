"""P4a, OR-7: an unreadable copy is kept until it is replaced.

Trigger: the path of each origin's `data_dir` does not resolve for some seconds, as when a symbolic link is reset or a volume is
mounted again. The path returns, with all files intact, once that origin's scrub has met the error, plus --extra-s seconds.
Later all origins restart.
Expected: every part is fetchable after the path has returned, and after the restart. --control leaves the directories in place.
"""

import argparse
import asyncio

from audit_support import Cluster, empty_caches, log_event, run_audit, wait_until
from origin_support import Stream, require_success
from storeleads_support import count_stored_bodies, count_unfetchable_parts

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--extra-s", type=float, default=0.3)
ARGUMENTS = parser.parse_args()
# An origin collects no garbage in the first 20 s after its start. The scrub runs every 10 s, and the collection every 4 s.
START_DELAY_S = 25
SCRUB_TIMEOUT_S = 12


async def hide_directory(cluster: Cluster, origin: str) -> None:
    async def has_read_failed() -> bool:
        return (await cluster.get_metrics(origin)).get("origin_corrupt_parts_total", 0) > 0

    directory = cluster.get_data_directory(origin)
    hidden_directory = directory.rename(directory.with_suffix(".hidden"))
    log_event(f"the data_dir of {origin} is absent")
    await wait_until(has_read_failed, SCRUB_TIMEOUT_S)
    await asyncio.sleep(ARGUMENTS.extra_s)
    hidden_directory.rename(directory)
    log_event(f"the data_dir of {origin} is back")


async def check_parts(cluster: Cluster, stream: Stream, label: str) -> None:
    await empty_caches(cluster)
    stored_counts = [count_stored_bodies(cluster, origin, stream.bodies.values()) for origin in cluster.origins]
    log_event(
        f"{label}: ready={[await cluster.is_ready(origin) for origin in cluster.origins]}, parts on the disks={stored_counts}"
    )
    if failure_count := await count_unfetchable_parts(cluster, stream.bodies):
        cluster.add_violation(
            "lost", f"{label}: {failure_count} of {len(stream.bodies)} acknowledged parts are not fetchable"
        )


async def run_scenario(cluster: Cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(60, 20_000), "batch upload")
    await asyncio.sleep(1)
    # The restart seals the part files, and empties the origins' caches of the newest 32 MiB.
    cluster.restart_nodes(cluster.origins)
    await asyncio.sleep(START_DELAY_S)
    if not ARGUMENTS.control:
        await asyncio.gather(*(hide_directory(cluster, origin) for origin in cluster.origins))
    await asyncio.sleep(SCRUB_TIMEOUT_S)
    await check_parts(cluster, stream, "before the restart")
    cluster.restart_nodes(cluster.origins)
    await cluster.wait_until_ready(cluster.origins)
    await check_parts(cluster, stream, "after the restart")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
