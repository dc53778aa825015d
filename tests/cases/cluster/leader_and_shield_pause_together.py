"""A healthy edge refuses live requests when the leading origin and one shield pause together.

Promise: P3b. The other two origins are a quorum, and the other shield reaches them.
Trigger: the shields are 80 ms (round trip) from the origins, which are 150 ms from each other. The leader and one
shield pause for 3 s, twice for each shield.
Expected: no request gets 503.
With `slow`, the origins are 400 ms from each other, so that the election outlasts the edge's hold of 2.5 s. Without it,
a run is void if its only refusals are in elections that a busy machine has made that slow.
With --control, only the shield pauses.
"""

import asyncio
import sys

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import start_viewers, summarize_viewers

IS_SLOW = "slow" in sys.argv
# The edge's hold, less the round trips of the confirmations before and after the election.
MAX_ELECTION_S = 2.0


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    await publisher.prefill_history(5)
    cluster.set_links(cluster.shields, cluster.origins, delay_s=0.04)
    cluster.set_links(cluster.origins, cluster.origins, delay_s=0.2 if IS_SLOW else 0.075)
    publisher.start()
    await asyncio.sleep(3)
    viewers = start_viewers(publisher, ["edge-1"], 4)
    is_void = False
    for shield in cluster.shields * 2:
        await asyncio.sleep(4)
        paused_nodes = [shield] + [await cluster.find_leader()] * (not IS_CONTROL)
        start = get_time()
        for node in paused_nodes:
            cluster.pause_node(node)
        await asyncio.sleep(3)
        summary = summarize_viewers(viewers, start)
        log_event(f"{paused_nodes}: {summary}")
        election_s = publisher.get_max_acknowledgement_delay_s(start - 1)
        log_event(f"election_s={election_s:.2f}")
        if summary["failures"] and election_s > MAX_ELECTION_S and not IS_SLOW:
            is_void = True
        elif summary["failures"]:
            cluster.add_violation("refusal", f"with {paused_nodes} paused: {summary['first_failure']}")
        for node in paused_nodes:
            cluster.resume_node(node)
    for viewer in viewers:
        viewer.stop()
    if is_void and not cluster.violations:
        sys.exit(3)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
