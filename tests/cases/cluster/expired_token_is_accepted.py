"""A playback token is accepted after its expiry: for up to 50 ms by an edge, and for a second or more behind a cache.

Promise: an expired token gets 403, and playback stops at its expiry.
Trigger: a viewer requests a part every 5 ms across the expiry of each of four tokens, at an edge, nginx and Varnish.
`--control` begins 2.5 s after the expiry.
Expected: no request that is sent over 20 ms after the expiry gets 200.
"""

import asyncio
import time

from support.caches import fetch_from_address, start_cache
from support.cluster import Cluster
from support.commands import create_playback_token, create_protected_stream, create_token
from support.environment import IS_CONTROL, log_event
from support.runner import run_case


async def run_scenario(cluster) -> None:
    location = next(iter((await create_protected_stream(cluster)).bodies))
    cache_token = create_token(cluster, "--scope", "cache")
    await asyncio.sleep(2.5)
    ports = {kind: await start_cache(cluster, kind, cache_token) for kind in ("nginx", "varnish")}
    ports["edge"] = cluster.ports["edge-1"] + 1
    excess_s = dict.fromkeys(ports, 0.0)
    for _ in range(4):
        token = create_playback_token(cluster, "--stream", "final", "--ttl", 2)
        expiry_s = int(token.split(".")[1])
        await asyncio.sleep(expiry_s + (2.5 if IS_CONTROL else -0.3) - time.time())
        while time.time() < expiry_s + 3:
            for name, port in ports.items():
                sent_at = time.time()
                if fetch_from_address("127.0.0.2", port, f"/t/{token}{location}")[0] == 200:
                    excess_s[name] = max(excess_s[name], round(sent_at - expiry_s, 3))
            await asyncio.sleep(0.005)
    log_event(f"the last 200 came this many seconds after the expiry: {excess_s}")
    if max(excess_s.values()) > 0.02:
        cluster.add_violation("access", "an expired token got protected media")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
