"""A shield that serves a peer keeps waiting for a failed origin, although two origins are healthy.

Promise: P4a (a GET through any edge with a path succeeds within 3 s of retries), P3a.
Trigger: edge-1 reaches only shield-1, which reaches the origins only through shield-2. The origin that shield-2 uses
for rewinds is paused. A viewer requests 10 uncached segments a second.
`--control` lets the edge reach shield-2 too; `--no-pause` leaves the origin running.
Expected: each segment arrives within 3 s.
"""

import signal

from history_support import *


async def run_scenario(cluster, is_control):
    directory = await publish_history(cluster, "match", 200, 2000) + "v0/"
    for link in [("shield-1", origin) for origin in cluster.origins] + [("edge-1", "shield-2")] * (not is_control):
        cluster.set_link(link, "is_refusing", True)
    await asyncio.sleep(3)

    async def fetch_segment(msn: int, delay_s: float) -> float:
        await asyncio.sleep(delay_s)
        started_at = get_time()
        while not (response := await cluster.fetch_from_edge("edge-1", f"{directory}s{msn}.m4s")).is_success:
            if get_time() > started_at + 20:
                break
            await asyncio.sleep(0.3)
        return response.sent_at - started_at

    assert max([await fetch_segment(msn, 0) for msn in range(20)]) < 1, "the path through shield-2 does not work"
    sent_bytes = {}
    for origin in cluster.origins:
        sent_bytes[origin] = json.loads((await send_once(cluster.ports[origin] + 4, "/v1/status")).body)["sent_bytes"]
    if "--no-pause" not in sys.argv:
        cluster.signal_node(max(sent_bytes, key=sent_bytes.get), signal.SIGSTOP)
    waits_s = await asyncio.gather(*(fetch_segment(20 + index, index / 10) for index in range(30)))
    log_event(f"refused for {[round(wait_s, 1) for wait_s in waits_s]} s")
    return [f"s{20 + index}.m4s was refused for {wait_s:.1f} s" for index, wait_s in enumerate(waits_s) if wait_s > 3]


if __name__ == "__main__":
    run_case(run_scenario, edge_count=1)
