"""After the upgrade, deleting a stream that had ended before it also deletes the next run's confirmed media.

Promise: a run that began after the end creates the stream again once the ended one is deleted, and is published from
its first recorded sample. Spools are kept. LIVETIER_PREVIOUS names a binary of 0.1.0 or 0.2.0.
Trigger: a stream is ended under the old release. During the upgrade, after step 3, the next programme's encoder starts
on that name and gets 200. After step 5 the operator deletes the ended stream. With `--late` the encoder starts after
step 5, and gets 409 `stream_ended` until the deletion. `--control` takes the same steps, but starts with the new release.
Expected: the new run gets 200 after the deletion, and each of its segments that got 200 is published.
"""

import asyncio
import sys

from support.cluster import run_command
from support.deployment import use_previous_release
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes, upgrade_nodes


async def run_scenario(cluster) -> None:
    first = ScriptedEncoder(cluster, "a", run_path="final")
    second = ScriptedEncoder(cluster, "b", run_path="final/run=next")
    await first.send_inits()
    await first.send_segments(range(3))
    await asyncio.sleep(2)
    if not (await cluster.send_to_origin("/v1/streams/final/end", "POST")).is_success:
        raise RuntimeError("the stream has not ended")
    await asyncio.sleep(3)
    await terminate_nodes(cluster, cluster.origins + cluster.gateways)
    if "--late" in sys.argv:
        await upgrade_nodes(cluster)
    else:
        cluster.binaries = {}
        cluster.start_node("gateway-1")
    await asyncio.sleep(2)
    await second.send_inits()
    sending = asyncio.create_task(second.send_segments(range(11)))
    await asyncio.sleep(7)
    if "--late" not in sys.argv:
        for name in cluster.origins:
            cluster.start_node(name)
        cluster.restart_nodes(cluster.shields + cluster.edges)
    await asyncio.sleep(6)
    status, output = await run_command(cluster, "stream", "delete", "final")
    if status != 0:
        raise RuntimeError(output)
    await sending
    await cluster.wait_until_drained(10)
    statuses = [second.statuses["video", number] for number in range(11)]
    log_event(f"replies to the new run: {statuses}")
    log_event((await cluster.send_to_origin("/v1/streams/final/sources", scope="admin")).body.decode())
    if statuses[-1] != 200:
        cluster.add_violation("refusal", f"the new run gets {statuses[-1]} after the deletion")
    if lost := list_lost_segments(second, "video", await read_tags(cluster, "video")):
        cluster.add_violation("loss", f"the segments {lost} of the new run got 200, and are not published")


if __name__ == "__main__":
    fixture = GatewayCluster()
    run_case(run_scenario, fixture if IS_CONTROL else use_previous_release(fixture))
