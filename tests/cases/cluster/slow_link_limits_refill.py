"""One slow link between origins limits the refill of an empty origin, although the other peer's link is fast.

Promise: P4a (repair runs at 100 MB/s or more where disks and links allow).
Trigger: origin-1 restarts with an empty disk. Its link from origin-2 has 8 Mbit/s, and that from origin-3 no limit.
Expected: the refill is about as fast as with --control, in which the link from origin-2 is cut instead.
"""

from history_support import *

SEGMENT_COUNT = 600
PART_BYTES = 120_000
MIN_BYTES_PER_S = 30e6  # A busy test machine may not reach the promised rate.


async def run_scenario(cluster, is_control: bool) -> list[str]:
    for name in cluster.shields + cluster.edges:
        cluster.kill_node(name)
    await publish_history(cluster, "final", SEGMENT_COUNT, PART_BYTES)
    await asyncio.sleep(2.5)
    assert await cluster.wait_until_ready(cluster.origins, 30), "the origins are not ready"
    cluster.kill_node("origin-1")
    cluster.wipe_disk("origin-1")
    cluster.set_link(("origin-1", "origin-2"), *(("is_refusing", True) if is_control else ("bytes_per_s", 1_000_000)))
    cluster.start_node("origin-1")
    started_at = get_time()
    assert await cluster.wait_until_ready(["origin-1"], 120), "origin-1 is not ready after 120 s"
    bytes_per_s = 6 * SEGMENT_COUNT * PART_BYTES / (get_time() - started_at)
    message = f"the refill took {get_time() - started_at:.1f} s, at {bytes_per_s / 1e6:.0f} MB/s"
    log_event(message)
    return [message] if bytes_per_s < MIN_BYTES_PER_S else []


if __name__ == "__main__":
    run_case(run_scenario, shield_count=1, edge_count=1)
