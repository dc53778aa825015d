"""A hedged DELETE at an origin that pauses for under 300 ms deletes the next stream of that name.

Promise: P1c ("an ingest request takes effect at most once, and never on a later stream of the same name"), P4a.
Trigger: a follower pauses for 200 ms. The client sends DELETE to it on a new connection, hedges at the leader
after 100 ms, creates the stream again and uploads a part. `--control` makes the pause 600 ms.
Expected: the new stream exists afterwards.
"""

from audit_support import *
from origin_support import *

PAUSE_S = 0.6 if IS_CONTROL else 0.2
HEDGE_DELAY_S = 0.1


async def run_scenario(cluster) -> None:
    for trial_index in range(10):
        leader = await cluster.find_leader()
        follower = next(name for name in cluster.origins if name != leader)
        stream = await Stream(cluster, f"final{trial_index}", origins=[leader]).create()
        await asyncio.sleep(1)
        cluster.pause_node(follower)
        paused_at = get_time()
        # Unlike `send_ingest`, this client does not repeat its request after a 428.
        client = Client(cluster, cluster.ports[follower] + 1)
        headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
        attempt = asyncio.create_task(client.send_request(f"/v1/streams/{stream.name}", "DELETE", b"", headers, 20))
        await asyncio.sleep(HEDGE_DELAY_S)
        require_success(await stream.send_request("DELETE", ""), "the hedged DELETE")
        await stream.create()
        require_success(await stream.put_part(1000), "the upload")
        await asyncio.sleep(paused_at + PAUSE_S - get_time())
        cluster.resume_node(follower)
        pause_s, response = get_time() - paused_at, await attempt
        status = (await stream.send_request("GET", "")).status
        message = f"pause of {pause_s:.2f} s: the first DELETE got {response.status}, and GET gets {status}"
        cluster.add_violation("data loss", message) if status != 200 else log_event(message)


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
