"""The upgrade merges the runs of an active and a standby encoder into one source.

Promise: an encoder continues across the upgrade, each sample is published once and in order, and a switch between
independent encoders has a discontinuity. LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: two independent encoders, whose starts are 3 s apart, send one stream to two gateways. The cluster is upgraded
by the steps of CHANGELOG.md. `--control` starts with the new release.
With `--jump`, which suits a LIVETIER_PREVIOUS of 0.2.0, the audio timestamps of both encoders have jumped earlier.
Expected: no encoder gets 409, no period has media of both encoders, and no time of the match is published twice.
"""

import asyncio
import itertools
import json
import sys

from support.deployment import use_previous_release
from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes

SEGMENT_COUNT = 20


async def run_scenario(cluster) -> None:
    encoders = [
        ScriptedEncoder(cluster, run, run_path="final", gateway=gateway) for run, gateway in zip("ab", cluster.gateways)
    ]
    start_times = {}

    async def run_encoder(encoder: ScriptedEncoder, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await encoder.send_inits()
        start_times[encoder.run] = get_time()
        await encoder.send_segments(range(2))
        encoder.offsets_s = {"audio": 1000} if "--jump" in sys.argv else {}
        await encoder.send_segments(range(2, SEGMENT_COUNT))

    tasks = [asyncio.create_task(run_encoder(encoder, delay_s)) for encoder, delay_s in zip(encoders, (0, 3))]
    await asyncio.sleep(12.5)
    await terminate_nodes(cluster, cluster.origins)
    await asyncio.sleep(4)
    cluster.binaries = {}
    for name in cluster.gateways:
        cluster.restart_nodes([name])
        await asyncio.sleep(4)
    for name in cluster.origins:
        cluster.start_node(name)
    cluster.restart_nodes(cluster.shields + cluster.edges)
    if not await cluster.wait_until_ready(cluster.origins + cluster.shields + cluster.edges, 20):
        raise RuntimeError("the nodes are not ready after the upgrade")
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained(10)
    sources = json.loads((await cluster.send_to_origin("/v1/streams/final/sources", scope="admin")).body)["sources"]
    log_event(f"sources: {[(source['id'], source['gateways']) for source in sources]}")
    for encoder in encoders:
        if refused := sorted({segment for (_, segment), status in encoder.statuses.items() if status >= 400}):
            cluster.add_violation("refusal", f"encoder {encoder.run} was refused for the segments {refused}")
    for track in encoders[0].tracks:
        segments = await read_track(cluster, track)
        log_event(f"{track}: {format_segments(segments)}")
        for _, period in itertools.groupby(segments, lambda segment: segment.discontinuity):
            if len({run for segment in period for run, _, _ in segment.list_tags()}) > 1:
                cluster.add_violation("splice", f"{track} changes its encoder without a discontinuity")
        tags = [tag for segment in segments for tag in segment.list_tags()]
        times_s = [start_times[run] + 2 * number + index / 3 for run, number, index in tags]
        if (step_s := min(later - earlier for earlier, later in itertools.pairwise(times_s))) < -1:
            cluster.add_violation("repetition", f"{track} goes back by {-step_s:.1f} s")


if __name__ == "__main__":
    fixture = GatewayCluster(gateway_count=2)
    run_case(run_scenario, fixture if IS_CONTROL else use_previous_release(fixture))
