"""Deleting an ended stream, as the gateway's error advises, puts the next event on air without video.

Trigger: a 6 s stream is ended. The same ffmpeg command starts again at once and gets 409. The operator deletes the stream.
Expected: the new stream has video, or does not exist.
--control: the stream is deleted before the second ffmpeg starts.
"""

import asyncio

from support.environment import IS_CONTROL, get_option
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, get_option("first_duration_s", 6)))
    assert (await cluster.send_to_origin("/v1/streams/final/end", "POST")).is_success
    await asyncio.sleep(get_option("pause_s", 0))
    encoder = None if IS_CONTROL else start_dash_encoder(cluster, 18, get_option("options", ""))
    await asyncio.sleep(6)
    assert (await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")).is_success
    await wait_for_exit(encoder or start_dash_encoder(cluster, 12, get_option("options", "")))
    await cluster.wait_until_drained()
    response = await cluster.send_to_origin("/v1/streams/final")
    print(response.status, await cluster.get_gateway_counters())
    if response.is_success and (
        b'"stream0"' not in response.body or await count_published_samples(cluster, "stream0") < 240
    ):
        cluster.add_violation("lost", "the new stream lacks its video")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
