"""`end` without `force` discards up to 4 confirmed segments of each track, if a running encoder uploads whole segments.

Trigger: an outage of 8 s, and `end` as soon as it is over. The encoder still runs. Each stream has another phase.
Expected: every segment that was confirmed before `end` was sent is published.
--control: the encoder stops before `end`.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    async def send_media(index: int, encoder: ScriptedEncoder) -> None:
        await encoder.send_inits()
        await asyncio.sleep(index / 4)
        await encoder.send_segments(range(7 if IS_CONTROL else 14))

    async def check_end(encoder: ScriptedEncoder) -> None:
        for _ in range(20):
            confirmed = encoder.list_confirmed("video")
            if (await cluster.send_to_origin(f"/v1/streams/{encoder.stream}/end", "POST")).is_success:
                break
        else:
            raise RuntimeError(f"stream={encoder.stream} did not end")
        await uploads
        lost = list_lost_segments(encoder, "video", await read_tags(cluster, "video", encoder.stream, 1))
        if earlier := [segment for segment in lost if segment in confirmed]:
            cluster.add_violation(
                "lost media", f"stream={encoder.stream}: segments {lost} are lost; {earlier} had 200 before `end`"
            )

    encoders = [ScriptedEncoder(cluster, stream=f"final-{index}", fragment_count=1) for index in range(8)]
    uploads = asyncio.gather(*[send_media(index, encoder) for index, encoder in enumerate(encoders)])
    await asyncio.sleep(9)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(8)
    cluster.set_links(cluster.origins, cluster.origins)
    await asyncio.gather(*[check_end(encoder) for encoder in encoders])


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
