"""A healthy edge refuses live requests when the leading origin and one shield pause together.

Promise: P3b. The other two origins are a quorum, and the other shield reaches them.
Trigger: the shields are 80 ms (round trip) from the origins, which are 150 ms from each other. The leader and one
shield pause for 3 s, twice for each shield.
Expected: no request gets 503, except in up to two elections that a busy machine prolongs.
With --control, only the shield pauses.
"""

from audit_support import *
from delivery_support import IS_CONTROL


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    await publisher.prefill_history(5)
    cluster.set_links(cluster.shields, cluster.origins, delay_s=0.04)
    cluster.set_links(cluster.origins, cluster.origins, delay_s=0.075)
    publisher.start()
    await asyncio.sleep(3)
    viewers = start_viewers(publisher, ["edge-1"], 4)
    refusals = []
    for shield in cluster.shields * 2:
        await asyncio.sleep(4)
        paused_nodes = [shield] + [await cluster.find_leader()] * (not IS_CONTROL)
        start = get_time()
        for node in paused_nodes:
            cluster.pause_node(node)
        await asyncio.sleep(3)
        summary = summarize_viewers(viewers, start)
        log_event(f"{paused_nodes}: {summary}")
        if summary["failures"]:
            refusals.append(f"with {paused_nodes} paused: {summary['first_failure']}")
        for node in paused_nodes:
            cluster.resume_node(node)
    for viewer in viewers:
        viewer.stop()
    if len(refusals) > 2:
        cluster.add_violation("refusal", refusals[0])


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
