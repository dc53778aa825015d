"""An origin that cannot open connections to its peers stays ready for good, with a frozen log.

Promise: OR-10, "/readyz is 200 when an origin is part of a quorum [...] Wait until all three are ready before you
stop one" (docs/origin.md).
Trigger: a follower's outgoing connections to both peers are refused, as after a wrong egress rule or a stale peer
address, while the peers can still connect to it. A stream is published for 15 s.
Expected: /readyz of the follower is 503 while it cannot commit or read. If all three are ready, stopping one of the
other two leaves ingest working.
--control refuses the connections in both directions.
"""

import asyncio

from audit_support import LINK_RESET, Publisher, log_event, run_audit
from origin_support import IS_CONTROL, send_ingest


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    leader = await cluster.find_leader()
    follower, third = [name for name in cluster.origins if name != leader]
    for peer in (leader, third):
        for link in [(follower, peer)] + [(peer, follower)] * IS_CONTROL:
            index = cluster.link_indices[link]
            cluster.modes[2 * index] = cluster.modes[2 * index + 1] = LINK_RESET
    await asyncio.sleep(15)
    response = await send_ingest(cluster, follower, "GET", "/v1/streams/final")
    readiness = {name: await cluster.is_ready(name) for name in cluster.origins}
    log_event(f"15 s after the fault of {follower}: ready {readiness}; GET at {follower}: {response.describe()}")
    if readiness[follower] and not response.is_success:
        cluster.add_violation("readiness", f"{follower} is ready, but answers {response.describe()}")
    if all(readiness.values()):
        cluster.kill_node(third)
        await asyncio.sleep(3)
        response = await send_ingest(cluster, leader, "POST", "/v1/streams/final/discontinuity")
        if not response.is_success:
            cluster.add_violation("ingest", f"all three were ready, and one was stopped: {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
