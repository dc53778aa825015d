"""If the tracks fall silent one after another and then return, the gateway never publishes the stream again.

Trigger: the audio's requests are lost from 8 s on, and the video's from 16 s on. At 26 s both return, the audio 50 ms earlier.
The encoder is then restarted, and so is the gateway.
Expected: the confirmed segments after the loss are published. At most 2 may be missing in each encoder run.
--control: both tracks are lost from 16 s on.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

FIRST_LOST_SEGMENTS = {"audio": 8 if IS_CONTROL else 4, "video": 8}
RETURN_SEGMENT = 13


async def run_scenario(cluster) -> None:
    first_run, second_run, third_run = [ScriptedEncoder(cluster, run) for run in "abc"]

    async def send_track(track: str) -> None:
        await asyncio.sleep(0.05 * (track == "video"))
        is_omitted = lambda name, segment: name != track or FIRST_LOST_SEGMENTS[track] <= segment < RETURN_SEGMENT
        await first_run.send_segments(range(RETURN_SEGMENT + 8), is_omitted=is_omitted)

    await first_run.send_inits()
    await asyncio.gather(*map(send_track, first_run.tracks))
    log_event("restarting the encoder")
    await second_run.send_inits()
    await second_run.send_segments(range(5))
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    cluster.restart_nodes(["gateway-1"])
    assert await cluster.wait_until_ready(["gateway-1"])
    await third_run.send_inits()
    await third_run.send_segments(range(5))
    await cluster.wait_until_drained(10)
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    for track in first_run.tracks:
        tags = await read_tags(cluster, track)
        for encoder in (first_run, second_run, third_run):
            if len(lost := list_lost_segments(encoder, track, tags)) > 2:
                cluster.add_violation(
                    "stopped", f"run {encoder.run}, track {track}: segments {lost} got 200 and were never published"
                )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
