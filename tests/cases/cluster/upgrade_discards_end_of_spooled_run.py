"""The upgrade deletes spooled fragments that got 200, if their run's initialization section has been replaced.

Promise: gateways spool during the upgrade, and their spools are kept (CHANGELOG.md).
LIVETIER_PREVIOUS names a binary of 0.1.0 or 0.2.0.
Trigger: step 2 stops the origins inside the last segment of an encoder's run. The encoder is restarted twice with
another resolution before step 3. With 0.1.0 one restart suffices, which `--one-restart` selects.
`--control` restarts all nodes with the previous release.
Expected: each fragment of each segment that got 200 is published or recorded.
"""

import asyncio
import json
import sys

from support.deployment import use_previous_release
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN, ScriptedEncoder
from support.upgrades import terminate_nodes, upgrade_nodes


async def read_recorded_tags(cluster, track: str) -> list[tuple[str, int, int]]:
    response, tags = await cluster.send_to_origin("/v1/streams/final/sources", scope="admin"), []
    for source in json.loads(response.body)["sources"] if response.is_success else []:
        path = f"/v1/streams/final/sources/{source['id']}/tracks/{track}"
        body = (await cluster.send_to_origin(path, scope="admin")).body
        tags += [(run.decode(), int(segment), int(index)) for run, _, segment, index in TAG_PATTERN.findall(body)]
    return tags


async def run_scenario(cluster) -> None:
    first = ScriptedEncoder(cluster, "a", run_path="final")
    later = [ScriptedEncoder(cluster, run, run_path="final", width=width) for run, width in (("b", 640), ("c", 480))]
    later = later[:1] if "--one-restart" in sys.argv else later
    await first.send_inits()
    sending = asyncio.create_task(first.send_segments(range(4)))
    await asyncio.sleep(6.5)
    await terminate_nodes(cluster, cluster.origins)
    await sending
    for encoder in later:
        await encoder.send_inits()
        await encoder.send_segments(range(5))
    await upgrade_nodes(cluster, keeps_release=IS_CONTROL)
    await cluster.wait_until_drained()
    await asyncio.sleep(3)
    for track in first.tracks:
        if any(len(encoder.list_confirmed(track)) < 4 for encoder in (first, *later)):
            raise RuntimeError(f"not every request got 200: {[encoder.statuses for encoder in (first, *later)]}")
        tags = await read_tags(cluster, track) + await read_recorded_tags(cluster, track)
        for encoder in (first, *later):
            if lost := list_lost_segments(encoder, track, tags):
                cluster.add_violation(
                    "loss", f"{track} of run {encoder.run}: the segments {lost} got 200 and lack fragments"
                )
    for line in (cluster.directory / "gateway-1.log").read_text().splitlines():
        if "unusable" in line:
            log_event(line)


if __name__ == "__main__":
    run_case(run_scenario, use_previous_release(GatewayCluster()))
