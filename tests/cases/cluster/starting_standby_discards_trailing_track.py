"""Starting a standby encoder makes a healthy gateway lose the confirmed segments of its trailing track.

Trigger: the active encoder's audio trails its video by 5 s. A second encoder starts on the other gateway. No node or link fails.
Expected: each segment that the first gateway confirmed is published from one of the encoders.
--control: the second encoder does not start.
"""

import asyncio

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")

    async def send_track(track: str) -> None:
        await asyncio.sleep(5 * (track == "audio"))
        await active.send_segments(range(3, 14), is_omitted=lambda name, _: name != track)

    await active.send_inits()
    await active.send_segments(range(3))
    uploads = asyncio.gather(*map(send_track, active.tracks))
    await asyncio.sleep(12.05)
    if not IS_CONTROL:
        await standby.send_inits()
        await standby.send_segments(range(9, 14))
    await uploads
    await cluster.wait_until_drained()
    for track in active.tracks:
        published = {segment for _, segment, _ in await read_tags(cluster, track)}
        if lost := [segment for segment in active.list_confirmed(track) if segment not in published]:
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} got 200 from gateway-1 and were published by neither gateway"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
