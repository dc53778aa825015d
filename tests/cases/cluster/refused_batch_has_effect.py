"""A batch that gets 428 or 503 `stale_request` has published some of its parts.

Usage: refused_batch_has_effect.py [stale] [--control]
Promise: a request that got 428, 507 or 503 `stale_request` has had no effect.
Trigger: the section is replaced inside a segment. A batch with the rest of that segment and the next one follows, without
a revision, or with `stale` with one from before the replacement. `--control` sends the current revision.
Expected: the batch is applied in full, or the track's position is unchanged after the refusal.
"""

import random
import sys

from support.client import REVISION_HEADER, Client, require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.publisher import format_part_query
from support.runner import run_case
from support.writers import PartWriter


async def read_position(stream: PartWriter) -> tuple[int, int]:
    track = (await stream.fetch_state())["tracks"][0]
    return track["next_msn"], track["next_part"]


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    old_revision = require_success(await stream.post_batch(2, 1000), "the first parts").headers[REVISION_HEADER]
    reply = require_success(await stream.send_request("PUT", "/tracks/v0/init", bytes(700)), "the second section")
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}"}
    if IS_CONTROL or "stale" in sys.argv:
        headers[REVISION_HEADER] = reply.headers[REVISION_HEADER] if IS_CONTROL else old_revision
    body = b"".join(f"{format_part_query(index)} 1000\n".encode() + random.randbytes(1000) for index in range(2, 9))
    position_before = await read_position(stream)
    client = Client(cluster, cluster.ports["origin-1"] + 1)
    response = await client.send_request("/v1/streams/final/tracks/v0/parts", "POST", body, headers)
    client.close()
    position_after = await read_position(stream)
    log_event(f"the batch: {response.status} {response.body.decode()[:250]}; {position_before} -> {position_after}")
    if response.status == 428 or b"stale_request" in response.body:
        if position_after != position_before:
            cluster.add_violation("effect", f"the batch got {response.status}, but moved the track to {position_after}")
    else:
        require_success(response, "the batch")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
