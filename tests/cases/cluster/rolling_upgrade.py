"""Upgrades a cluster of release 0.3.0 one node at a time, under the load of delivery_history.py.

LIVETIER_PREVIOUS names a binary of 0.3.0, which `scripts/build-previous c4b66b60` builds.
Trigger: the order of docs/operations.md, which `--reverse` inverts. While the origins have both releases, one of each
release loses its disk, and so needs a snapshot and all parts from its peers. The first origin also returns to 0.3.0
once. `--control` restarts with 0.3.0.
Expected: the record passes the checks of delivery_history.py, and no viewer of the live edge waits for over 2 s. Edges of
both releases steer viewers to each other. The status shows the unfinished upgrade, and 0.3.0 refuses the data after it.
"""

import asyncio
import itertools
import math
import random
import signal
import sys
import time

from blackbox.playlist import parse_media_playlist
from delivery_history import PoolCluster, check_record, drive_stream
from support.broadcast_history import BroadcastStream
from support.cluster import run_command
from support.delivery_history import ApiStream, Audience, OriginClient
from support.deployment import use_previous_release
from support.environment import BINARY, IS_CONTROL, get_time, log_event, require_condition, wait_until
from support.ingest_history import Stream
from support.runner import run_case

DURATION_S = 120
MAX_WAIT_S = 2.0
NOTE = "The upgrade to protocol version 4 is unfinished"


async def follow_live_edge(cluster, stream: ApiStream, end_time: float) -> None:
    """Gets each part as soon as it is listed, and changes its edge after a failure or once that edge drains."""
    path = stream.locations["v0"][0].rpartition("/")[0] + "/dvr.m3u8"
    edges, newest_path, advanced_at, longest_wait_s = itertools.cycle(cluster.edges), None, get_time(), 0.0
    while time.time() < end_time - 1:
        edge = next(edges)
        while time.time() < end_time - 1 and edge in cluster.processes:
            response = await cluster.fetch_from_edge(edge, path, timeout_s=0.7)
            if response.status != 200:
                break
            parts = parse_media_playlist(path, response.body.decode()).parts
            if parts and parts[-1].path != newest_path:
                if (await cluster.fetch_from_edge(edge, parts[-1].path, timeout_s=0.7)).status != 200:
                    break
                if (wait_s := get_time() - advanced_at) > MAX_WAIT_S:
                    cluster.add_violation("stall", f"a viewer of {stream.name} has waited for {wait_s:.1f} s")
                newest_path, advanced_at, longest_wait_s = parts[-1].path, get_time(), max(longest_wait_s, wait_s)
            await asyncio.sleep(0.15)
        await asyncio.sleep(0.02)
    if get_time() - advanced_at > MAX_WAIT_S:
        cluster.add_violation("stall", f"a viewer of {stream.name} has waited since {advanced_at:.1f}")
    log_event(f"the longest wait of a viewer of {stream.name} was {longest_wait_s:.2f} s")


async def check_steering(cluster) -> None:
    """Each edge has its own provider, and gives no new viewer to a provider whose edge does not report."""
    for edge in cluster.edges:
        first_pathways = set()

        async def has_used_both(edge=edge, first_pathways=first_pathways) -> bool:
            response = await cluster.fetch_from_edge(edge, "/live/large/master.m3u8?steering=true")
            lines = [line for line in response.body.decode().splitlines() if "CONTENT-STEERING" in line]
            first_pathways.update(line.partition("PATHWAY-ID=")[2] for line in lines)
            return len(first_pathways) > 1

        if not await wait_until(has_used_both, 8):
            cluster.add_violation("steering", f"{edge} sends all new viewers to {first_pathways}")


async def replace_process(cluster, name: str, binary: str, has_lost_disk=False) -> None:
    log_event(f"{name} restarts with {binary}{' and an empty disk' * has_lost_disk}")
    cluster.faults.append(([name], time.time(), math.inf))
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGTERM)
    if has_lost_disk:
        cluster.wipe_disk(name)
    cluster.binaries[name] = binary
    cluster.start_node(name)
    await (cluster.wait_until_refilled(name) if name in cluster.origins else cluster.wait_until_ready([name], 30))

    async def are_nodes_healthy() -> bool:
        return (await run_command(cluster, "status", "--check-nodes"))[0] == 0 or not await asyncio.sleep(1, True)

    if not await wait_until(are_nodes_healthy, 20):
        cluster.add_violation("status", (await run_command(cluster, "status"))[1])
    await asyncio.sleep(3)


async def check_note(cluster, is_expected: bool) -> None:
    _, output = await run_command(cluster, "status")
    if (NOTE in output) != is_expected and not IS_CONTROL:
        cluster.add_violation("note", output)


async def upgrade_cluster(cluster) -> None:
    old_binary = cluster.binaries["operator"]
    new_binary = cluster.binaries["operator"] = old_binary if IS_CONTROL else BINARY
    await asyncio.sleep(15)
    # The first gateway runs with old origins, and the second with new ones.
    names = cluster.gateways[:1] + cluster.edges + cluster.shields + cluster.origins + cluster.gateways[1:]
    for name in reversed(names) if "--reverse" in sys.argv else names:
        await replace_process(cluster, name, new_binary)
        old_origins = [origin for origin in cluster.origins if cluster.binaries[origin] == old_binary]
        if name in cluster.edges + cluster.shields:
            await check_steering(cluster)
        elif name in cluster.origins:
            await check_note(cluster, bool(old_origins))
            if len(old_origins) == 2:
                await replace_process(cluster, name, old_binary)
                await replace_process(cluster, name, new_binary)
            # Both peers of the origin that loses its disk have the other release.
            if len(old_origins) in (1, 2):
                emptied = name if len(old_origins) == 2 else old_origins[0]
                await replace_process(cluster, emptied, cluster.binaries[emptied], has_lost_disk=True)
    log_event("the upgrade is complete")


def check_refusal(cluster, old_binary: str) -> None:
    arguments = ["node", "--config", cluster.get_config_path("origin-1"), "--name", "origin-1"]
    result = cluster.run_command(*arguments, is_checked=False, binary=old_binary)
    log_event(f"release 0.3.0 on the upgraded data: {result.stderr.strip().splitlines()[-1]}")
    if result.returncode == 0 or "has an unknown format" not in result.stderr:
        cluster.add_violation("refusal", result.stderr)


async def run_scenario(cluster) -> None:
    generator, old_binary = random.Random(1), cluster.binaries["operator"]
    api_streams = [ApiStream(cluster, "large", 120_000, 1), ApiStream(cluster, "history", 3000, 400, 86400)]
    api_streams += [ApiStream(cluster, f"small-{index}", 3000, 1) for index in range(6)]
    await asyncio.gather(*(stream.create_stream(OriginClient(cluster)) for stream in api_streams))
    streams = [Stream(cluster, name) for name in ("fixed", "fixed-tee")]
    streams += [BroadcastStream(cluster, name) for name in ("named", "named-restart", "named-tee")]
    audience, end_at, end_time = Audience(cluster), get_time() + DURATION_S, time.time() + DURATION_S
    watched = [stream.name for stream in api_streams[:4] + streams]
    viewers = [audience.run_viewer(random.Random(seed), watched) for seed in range(6)]
    viewers += [audience.run_prober(generator, api_streams), audience.recreate_stream(generator, "recreated")]
    tasks = list(map(asyncio.create_task, viewers))

    async def run_upgrade() -> None:
        await upgrade_cluster(cluster)
        require_condition(get_time() < end_at, f"the upgrade has outlasted the load of {DURATION_S} s")

    await asyncio.gather(
        run_upgrade(),
        *(follow_live_edge(cluster, stream, end_time) for stream in (api_streams[0], api_streams[2])),
        *(stream.publish_stream(end_time, True) for stream in api_streams),
        *(drive_stream(stream, random.Random(stream.name), end_at) for stream in streams),
    )
    for task in tasks:
        task.result() if task.done() else task.cancel()
    await asyncio.gather(*(upload for stream in streams for upload in stream.uploads))
    if not await cluster.wait_until_drained():
        cluster.add_violation("spool", "a spool is not empty 30 s after the last upload")
    await asyncio.sleep(5)
    await check_record(cluster, audience, api_streams, streams, generator)
    if not IS_CONTROL:
        check_refusal(cluster, old_binary)


if __name__ == "__main__":
    run_case(run_scenario, use_previous_release(PoolCluster(has_pool=False)))
