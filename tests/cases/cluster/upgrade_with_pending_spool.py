"""Every node is upgraded while the gateway's spool has two encoder runs, of which the second still sends.

Trigger: the origins pause inside a segment of the first run. That run ends, and one with another resolution starts.
All nodes are then killed and started from the new release. LIVETIER_PREVIOUS names a binary of 0.1.0 or 0.2.0.
Expected: each segment that got 200 is published once, in order, with its own section, and with one discontinuity.
"""

import asyncio

from support.deployment import use_previous_release
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_init

ORIGINS = ["origin-1", "origin-2", "origin-3"]


async def run_scenario(cluster) -> None:
    first = ScriptedEncoder(cluster, "a", run_path="final")
    second = ScriptedEncoder(cluster, "b", run_path="final", width=640)
    await first.send_inits()
    sending = asyncio.create_task(first.send_segments(range(6)))
    await asyncio.sleep(6.8)
    for name in ORIGINS:
        cluster.pause_node(name)
    await sending
    await second.send_inits()
    await second.send_segments(range(3))
    for name in list(cluster.processes):
        cluster.kill_node(name)
    cluster.binaries = {}
    for name in cluster.names:
        cluster.start_node(name)
    await cluster.wait_until_ready(cluster.gateways)
    await second.send_segments(range(3, 6))
    await cluster.wait_until_drained()
    for track in first.tracks:
        tags, segments = await read_tags(cluster, track), await read_track(cluster, track)
        for encoder in (first, second):
            if len(encoder.list_confirmed(track)) < 6 or list_lost_segments(encoder, track, tags):
                cluster.add_violation("loss", f"{track} of run {encoder.run} has the replies {encoder.statuses}")
        if tags != sorted(set(tags)) or segments[-1].discontinuity != 1:
            cluster.add_violation("order", f"{track} repeats media, or has a wrong number of discontinuities")
        for segment in segments:
            if any(segment.init != build_init(track, {"a": 320, "b": 640}[run]) for run, _, _ in segment.list_tags()):
                cluster.add_violation("section", f"segment {segment.msn} of {track} has the other run's section")


if __name__ == "__main__":
    run_case(run_scenario, use_previous_release(GatewayCluster()))
