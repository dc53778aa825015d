"""An origin that returns from a pause or a partition reports ready while it lacks parts that are many seconds old.

Promise: OR-10, "/readyz is 200 when an origin is part of a quorum, and has held every committed part within the
last 2 s. Wait until all three are ready before you stop one" (docs/origin.md).
Trigger: a follower is cut off from its peers, 300 MB are committed, and the links return 5 s after the last commit.
`origin.repair_bytes_per_s` is 50,000,000, so that the copy takes 6 s. --pause uses SIGSTOP in place of the cut.
Expected: /readyz of the follower is 503 until its part files hold the 300 MB.
--control kills and restarts the follower in place of the cut.
"""

import asyncio
import sys

from audit_support import LINK_OPEN, LINK_RESET, get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream, measure_part_files, require_success

USES_PAUSE = "--pause" in sys.argv
TOTAL_BYTES = 300_000_000


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    leader = await cluster.find_leader()
    follower = next(name for name in cluster.origins if name != leader)
    stream.origins = peers = [name for name in cluster.origins if name != follower]
    if IS_CONTROL:
        cluster.kill_node(follower)
    elif USES_PAUSE:
        cluster.pause_node(follower)
    else:
        cluster.set_links([follower], peers, LINK_RESET)
    for _ in range(TOTAL_BYTES // 5_000_000):
        require_success(await stream.post_batch(20, 250_000), "batch upload")
    await asyncio.sleep(5)
    if IS_CONTROL:
        cluster.start_node(follower)
    elif USES_PAUSE:
        cluster.resume_node(follower)
    else:
        cluster.set_links([follower], peers, LINK_OPEN)
    start, samples = get_time(), []
    while get_time() < start + 30:
        is_ready, stored_bytes = await cluster.is_ready(follower), measure_part_files(cluster, follower)
        if stored_bytes >= TOTAL_BYTES:
            break
        samples += [(get_time() - start, stored_bytes)] * is_ready
        await asyncio.sleep(0.05)
    log_event(f"{follower} has {stored_bytes // 1_000_000} MB after {get_time() - start:.1f} s")
    # The allowance of 0.3 s covers the interval at which readiness is computed.
    if samples and samples[-1][0] > 0.3:
        cluster.add_violation(
            "readiness",
            f"/readyz of {follower} was 200 from {samples[0][0]:.2f} to {samples[-1][0]:.2f} s after its return, "
            f"with {samples[0][1] // 1_000_000} to {samples[-1][1] // 1_000_000} of 300 MB, all committed over 5 s before",
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, settings="[origin]\nrepair_bytes_per_s = 50000000\n")
