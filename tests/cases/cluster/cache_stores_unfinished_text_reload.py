"""A cache may store a protected stream's subtitle playlist that lacks the requested part.

Promise: a blocking reload of a text track that is answered without its part has `no-store`.
Trigger: the encoder pauses, and a cache sends a blocking reload of a protected stream's text track with its cache token.
`--control` sends the reload with a playback token.
Expected: the answer has `no-store`, whether it is a playlist or a 503.
"""

import asyncio

from support.cluster import Cluster
from support.commands import create_playback_token, create_token, protect_stream
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    protect_stream(cluster)
    writer = RecordingWriter(cluster, "final", ["v0", "text"])
    await writer.create_stream()
    await writer.send_segments("v0", range(3))
    cache_token = create_token(cluster, "--scope", "cache")
    token = create_playback_token(cluster, "--stream", "final")
    await asyncio.sleep(2.5)
    path = next(iter(writer.bodies)).partition("/v0/")[0] + "/text/live.m3u8?_HLS_msn=3&_HLS_part=0"
    headers = {} if IS_CONTROL else {"Livetier-Cache-Token": cache_token}
    response = await cluster.fetch_from_edge("edge-1", f"/t/{token}" * IS_CONTROL + path, headers=headers)
    log_event(f"{response.describe()}, Cache-Control: {response.headers.get('cache-control')}")
    if response.status not in (200, 503):
        raise RuntimeError("the reload has got neither a playlist nor a 503")
    if "no-store" not in response.headers.get("cache-control", ""):
        cluster.add_violation("caching", f"a {response.status} without the requested part may be stored")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
