"""A gateway that is killed while it removes its old spool forgets a track of the running encoder.

Promise: an encoder continues across the gateway's upgrade.
LIVETIER_PREVIOUS names a binary of 0.2.0. The case needs strace.
Trigger: SIGKILL reaches the new gateway when it removes the first of the old `.init` files, or with `--last` the other
one, and it is started again. `--control` kills it at the removal of a `.part` file.
Expected: both tracks get 200 afterwards, and are published.
"""

import asyncio
import os
import subprocess
import sys

from support.deployment import use_previous_release
from support.environment import BINARY, IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final")
    await encoder.send_inits()
    sending = asyncio.create_task(encoder.send_segments(range(16)))
    await asyncio.sleep(7)
    await terminate_nodes(cluster, cluster.origins)
    await asyncio.sleep(4)
    await terminate_nodes(cluster, cluster.gateways)
    directory = cluster.get_data_directory("gateway-1") / "streams/final"
    command = ["strace", "-f", "-o", os.devnull, "-e", "trace=unlink,unlinkat"]
    paths = sorted(directory.glob("*.part" if IS_CONTROL else "*.init"))
    command += [f"--trace-path={paths[-1 if '--last' in sys.argv else 0]}"]
    command += ["-e", "inject=unlink,unlinkat:signal=KILL:when=1", BINARY, "node", "--name", "gateway-1"]
    cluster.binaries = {}
    for name in cluster.origins:
        cluster.start_node(name)
    process = subprocess.Popen([*command, "--config", cluster.get_config_path("gateway-1")], stderr=subprocess.DEVNULL)
    cluster.helper_processes.append(process)
    await asyncio.to_thread(process.wait, 20)
    log_event(f"old sections after the crash: {[path.name for path in directory.glob('*.init')]}")
    cluster.start_node("gateway-1")
    cluster.restart_nodes(cluster.shields + cluster.edges)
    await sending
    await cluster.wait_until_drained(10)
    for track in encoder.tracks:
        statuses = [encoder.statuses[track, number] for number in range(12, 16)]
        if (lost := list_lost_segments(encoder, track, await read_tags(cluster, track))) or set(statuses) != {200}:
            cluster.add_violation("track", f"{track}: the last replies are {statuses}, and {lost} are unpublished")


if __name__ == "__main__":
    run_case(run_scenario, use_previous_release(GatewayCluster()))
