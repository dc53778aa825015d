"""Behind the supplied cache configurations, a playlist's redirect loses a token that was in the query.

Promise: an earlier playlist name is redirected to the new one, and `?token=` works on any request.
Trigger: a restarted encoder raises the part target of a protected stream. A client reloads the earlier playlist with
`?token=` through nginx and Varnish, and follows the redirect. `--control` asks the edge.
Expected: the client gets 200.
"""

import asyncio
import json
from urllib.parse import urljoin

from support.caches import fetch_from_address, start_cache
from support.commands import create_playback_token, create_token, protect_stream
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    protect_stream(cluster)
    cache_token = create_token(cluster, "--scope", "cache")
    token = create_playback_token(cluster, "--stream", "final")
    for run, fragment_count in (("a", 6), ("b", 2)):
        encoder = ScriptedEncoder(cluster, run, run_path=f"final/run={run}", fragment_count=fragment_count)
        await encoder.send_inits()
        await encoder.send_segments(range(3))
    ports = {kind: await start_cache(cluster, kind, cache_token) for kind in ("nginx", "varnish")}
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    await asyncio.sleep(1)
    for name, port in ({"edge": cluster.ports["edge-1"] + 1} if IS_CONTROL else ports).items():
        path = f"/live/final/{epoch}/video/live.m3u8?token={token}&_HLS_msn=2"
        status, headers, _ = fetch_from_address("127.0.0.2", port, path)
        if status != 307:
            raise RuntimeError(f"{name} answered {status} instead of a redirect")
        status = fetch_from_address("127.0.0.2", port, urljoin(path, headers["location"]))[0]
        log_event(f"{name}: Location {headers['location']} gets {status}")
        if status != 200:
            cluster.add_violation("redirect", f"{name} redirects a valid viewer to a URL that gets {status}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
