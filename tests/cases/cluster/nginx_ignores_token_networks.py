"""Behind the supplied nginx configuration, a token that is limited to a network works from any address.

Promise: the configuration checks every viewer's token on hits too, and an address outside `--networks` gets 403.
Trigger: a viewer at 127.0.0.2 requests a part with its token, and then 127.0.0.3 requests parts with the same token.
`--control` leaves out the allowed viewer's request.
Expected: 127.0.0.3 gets 403.
"""

import asyncio

from support.caches import fetch_from_address, start_cache
from support.cluster import Cluster
from support.commands import create_playback_token, create_protected_stream, create_token, set_edge_settings
from support.environment import IS_CONTROL, log_event
from support.runner import run_case


async def run_scenario(cluster) -> None:
    locations = list((await create_protected_stream(cluster)).bodies)
    set_edge_settings(cluster, trusted_proxies=["127.0.0.1"])
    cache_token = create_token(cluster, "--scope", "cache")
    token = create_playback_token(cluster, "--stream", "final", "--networks", "127.0.0.2")
    await asyncio.sleep(2.5)
    port = await start_cache(cluster, "nginx", cache_token)
    if not IS_CONTROL and fetch_from_address("127.0.0.2", port, f"/t/{token}{locations[0]}")[0] != 200:
        raise RuntimeError("the allowed address was refused")
    paths = [f"/t/{token}{location}" for location in locations] + [f"{locations[0]}?token={token}"]
    statuses = [fetch_from_address("127.0.0.3", port, path)[0] for path in paths]
    log_event(f"statuses for 127.0.0.3: {statuses}")
    if 200 in statuses:
        cluster.add_violation("access", "an address outside the token's networks got protected media")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
