"""The deletion of an ended stream discards the next encoder's confirmed segment, and refuses that encoder until it restarts.

Trigger: a gateway that has never looked the stream up is cut off from the origins. The encoder repeats its first
request after each 503. The operator deletes the ended stream, and the link returns.
Expected: all segments open a new stream. `--control` deletes the ended stream before the encoder starts.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT = 4


async def send_with_retries(encoder: ScriptedEncoder, track: str) -> None:
    for index in range(SEGMENT_COUNT):
        while await encoder.send_segment(track, index, is_paced=False) in (0, 503):
            await asyncio.sleep(0.5)


async def run_scenario(cluster: GatewayCluster) -> None:
    async def delete_stream() -> None:
        assert (await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")).is_success

    first, second = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await first.send_inits()
    await first.send_segments(range(3))
    await cluster.wait_until_drained()
    assert (await cluster.send_to_origin("/v1/streams/final/end?force=true", "POST")).is_success
    if IS_CONTROL:
        await delete_stream()
    cluster.set_links(["gateway-2"], cluster.origins, LINK_SILENT)
    await second.send_inits()
    uploads = asyncio.gather(*(send_with_retries(second, track) for track in second.tracks))
    await asyncio.sleep(6)
    if not IS_CONTROL:
        await delete_stream()
    await asyncio.sleep(1)
    cluster.set_links(["gateway-2"], cluster.origins)
    await uploads
    await asyncio.sleep(7)
    log_event(f"statuses={second.statuses}")
    if len(await read_tags(cluster, "video")) != SEGMENT_COUNT * second.fragment_count:
        cluster.add_violation("lost media", f"the new stream is incomplete; confirmed={second.list_confirmed('video')}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2, has_gateway_proxies=True))
