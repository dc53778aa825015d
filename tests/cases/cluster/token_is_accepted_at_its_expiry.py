"""An edge accepts a playback token that has already expired, and lets a cache keep that answer.

Promise: a protected stream answers 403 to an expired token, and the supplied Varnish configuration checks every
viewer's token.
Trigger: a token's first request, 2 ms after its expiry. An edge thread reads the wall clock only every 50 ms, so it is
  still in the previous second. --ttl-zero creates each token with `--ttl 0` just after a second begins instead.
Expected: 403 for each token, at the edge and through Varnish.
--control sends each first request 0.5 s after the expiry. --varnish sends the requests through deploy/varnish/livetier.vcl.
"""

import asyncio
import sys
import time

from support.caches import start_cache
from support.cluster import Cluster
from support.commands import create_playback_token, create_token, protect_stream
from support.demo_stream import STREAM, fetch_document, fetch_playlist_paths, sleep_until, start_demo
from support.environment import IS_CONTROL, wait_until
from support.runner import run_case

TOKEN_COUNT = 20


async def check_tokens(cluster, port: int, media_path: str, valid_token: str):
    async def fetch_status(token: str) -> int:
        return (await cluster.send_once(port, f"{media_path}?token={token}")).status

    async def is_serving() -> bool:
        return await fetch_status(valid_token) == 200 and await fetch_status("invalid") == 403

    if not await wait_until(is_serving, 30):
        raise RuntimeError(f"port={port} does not serve {media_path} as a protected stream")
    ttl_s = 0 if "--ttl-zero" in sys.argv else 1
    for _ in range(TOKEN_COUNT):
        if ttl_s == 0:
            await sleep_until(int(time.time()) + 1)
        token = create_playback_token(cluster, "--stream", STREAM, "--ttl", ttl_s)
        expiry_s = int(token.split(".")[1])
        await sleep_until(expiry_s + (0.5 if IS_CONTROL else 0.002))
        accepted_ages_s = []
        while (age_s := time.time() - expiry_s) < 3 and await fetch_status(token) == 200:
            accepted_ages_s.append(age_s)
            await asyncio.sleep(0.005)
        cluster.counts["tokens"] += 1
        if accepted_ages_s:
            cluster.add_violation(
                "access",
                f"200 for requests sent {accepted_ages_s[0]:.3f} to {accepted_ages_s[-1]:.3f} s after the expiry",
            )


async def run_scenario(cluster):
    await start_demo(cluster, prefill_s=8)
    playlist_path = (await fetch_playlist_paths(cluster, "dvr.m3u8"))["video"]
    segment_name = next(line for line in (await fetch_document(cluster, playlist_path)).split() if line[0] != "#")
    media_path = f"{playlist_path.rpartition('/')[0]}/{segment_name}"
    protect_stream(cluster)
    cache_token = create_token(cluster, "--scope", "cache")
    cluster.restart_nodes(["edge-1"])
    port = (
        await start_cache(cluster, "varnish", cache_token) if "--varnish" in sys.argv else cluster.ports["edge-1"] + 1
    )
    await check_tokens(cluster, port, media_path, create_playback_token(cluster, "--stream", STREAM))


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
