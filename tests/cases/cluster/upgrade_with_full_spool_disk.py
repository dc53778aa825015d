"""A gateway whose spool has filled its disk during the upgrade's outage never publishes that spool.

Promise: spools are kept, and all waiting fragments are published once the origins are back.
LIVETIER_PREVIOUS names a binary of 0.1.0 or 0.2.0. The case mounts a tmpfs, so it needs root.
Trigger: after step 2, the spool fills the gateway's disk of 4 MiB, and the encoder gets 507. Steps 3 to 5 follow.
`--control` takes the same steps, but starts with the new release.
Expected: the gateway runs, and publishes each segment that got 200.
"""

import asyncio

from support.deployment import use_previous_release
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes, upgrade_nodes


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final", payload_bytes=60_000)
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    await terminate_nodes(cluster, cluster.origins)
    await encoder.send_segments(range(3, 10))
    if 507 not in encoder.statuses.values():
        raise RuntimeError(f"the disk is not full: {encoder.statuses}")
    await upgrade_nodes(cluster)
    await asyncio.sleep(20)
    log_event(f"gateway: exit status {cluster.processes['gateway-1'].poll()}")
    log_event((cluster.directory / "gateway-1.log").read_text().splitlines()[-1])
    for track in encoder.tracks:
        if lost := list_lost_segments(encoder, track, await read_tags(cluster, track)):
            cluster.add_violation("loss", f"the segments {lost} of {track} got 200 and are not published")


if __name__ == "__main__":
    fixture = GatewayCluster(small_disks_mib={"gateway-1": 4})
    run_case(run_scenario, fixture if IS_CONTROL else use_previous_release(fixture))
