"""A takeover turns the confirmed segments of a trailing track into gaps.

Trigger: two encoders feed two gateways. The active encoder's audio trails its video by 5 s. Its gateway is cut off from the origins,
and the standby takes over after the video's last segment.
Expected: each segment that the first gateway confirmed is recorded, and published from one of the encoders, apart from
1 at the takeover. With `--allow-gaps`, up to 4 segments of the trailing audio may be only recorded.
--control: the audio does not trail.
"""

import asyncio
import sys

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.recordings import fetch_cluster_recordings, list_recorded_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")

    async def send_track(track: str) -> None:
        await asyncio.sleep(5 * (track == "audio" and not IS_CONTROL))
        await active.send_segments(range(3, 14), is_omitted=lambda name, _: name != track)

    await active.send_inits()
    await active.send_segments(range(3))
    await standby.send_inits()
    uploads = asyncio.gather(*map(send_track, active.tracks), standby.send_segments(range(3, 14)))
    await asyncio.sleep(12.5)
    cluster.set_links(["gateway-1"], cluster.origins, LINK_SILENT)
    await asyncio.sleep(8)
    cluster.set_links(["gateway-1"], cluster.origins)
    await uploads
    await cluster.wait_until_drained()
    for track in active.tracks:
        published = {segment for _, segment, _ in await read_tags(cluster, track)}
        recorded_tags = list_recorded_tags(fetch_cluster_recordings(cluster, track))
        if unrecorded := list_lost_segments(active, track, recorded_tags):
            cluster.add_violation("lost", f"track {track}: segments {unrecorded} got 200 and are not recorded")
        lost = [segment for segment in active.list_confirmed(track) if segment not in published]
        if len(lost) > (4 if track == "audio" and "--allow-gaps" in sys.argv else 1):
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} got 200 from gateway-1 and were published by neither gateway"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2, has_gateway_proxies=True))
