"""With `edge.link_mbit_per_s`, an edge refuses viewers while its link is 25% used.

Promise: docs/resilience-edge.md, "Admission fills 80% of edge.link_mbit_per_s"; P3a, P3b.
Trigger: 700 requests a second arrive on one persistent connection, as from a proxy.
Then 20 viewers join within 1 s.
`--control` sends the same requests on 60 persistent connections.
Expected: no 503.
"""

import asyncio
import collections

from support.client import Client
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.ingest import create_stream, publish_parts
from support.runner import run_case

REQUEST_RATE, LINK_MBIT_PER_S, PART_BYTES = 700, 200, 8500


async def run_scenario(cluster):
    directory = await create_stream(cluster, "match", ["v0"])
    await publish_parts(cluster, "match", ["v0"], range(12), 0, PART_BYTES)
    publisher = asyncio.create_task(publish_parts(cluster, "match", ["v0"], range(12, 200), 0.32, PART_BYTES))
    port, counts, start = cluster.ports["edge-1"] + 1, collections.Counter(), get_time()

    async def send_counted(client, kind, path):
        response = await client.send_request(path)
        counts[kind, response.status] += 1
        counts["bytes"] += len(response.body) + 250
        if response.status == 503:
            counts[f"503 in second {int(get_time() - start)}: {response.body.decode().strip()}"] += 1

    async def generate_load():
        clients, index = [Client(cluster, port) for _ in range(60 if IS_CONTROL else 1)], 0
        while get_time() < start + 16:
            client = clients[index % len(clients)]
            await send_counted(client, "load", directory + f"v0/p{index % 12}.m4s")
            index += 1
            await asyncio.sleep(start + index / REQUEST_RATE - get_time())

    async def play_stream(index):
        await asyncio.sleep(8 + index / 20)
        client = Client(cluster, port)
        while get_time() < start + 16:
            await send_counted(client, "viewer", directory + "v0/live.m3u8")
            await asyncio.sleep(1)

    await asyncio.gather(generate_load(), *map(play_stream, range(20)))
    publisher.cancel()
    link_percent = counts["bytes"] * 8 / 16 / LINK_MBIT_PER_S / 1e4
    log_event(f"link_percent={link_percent:.0f} {dict(counts)}")
    assert counts["load", 200] + counts["load", 503] > 15 * REQUEST_RATE, "the load generator fell behind"
    return [f"{counts[kind, 503]} {kind} requests got 503" for kind in ("load", "viewer") if counts[kind, 503]]


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1, settings=f"[edge]\nthreads = 2\nlink_mbit_per_s = {LINK_MBIT_PER_S}"))
