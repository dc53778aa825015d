"""A gateway that has missed both sides of a step back answers 409 for the rest of the run, so the stream has no redundancy.

Trigger: one named run is sent to two gateways, with rising segment numbers. Its timestamps step by `step=` (-5) seconds at segment 5.
Gateway 1 misses the segments from `first=` (4) to 6. Its next segment lies after its own newest media, but in media that gateway 2
got before the step. From segment 11 on, only gateway 1 is reachable.
Expected: a gateway that has missed a step back continues the run (docs/gateway.md), so every segment is published.
--control: the timestamps do not step.
"""

import asyncio

from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster
from support.published import end_stream, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT, STEP_SEGMENT, START_S = 15, 5, 100
STEP_S = 0 if IS_CONTROL else get_option("step", -5.0)


async def send_run(cluster: GatewayCluster, gateway: str, missed_segments: range) -> None:
    encoder = ScriptedEncoder(cluster, gateway=gateway, run_path="final/run=a")
    await encoder.send_inits()
    for segments, offset_s in (range(STEP_SEGMENT), START_S), (range(STEP_SEGMENT, SEGMENT_COUNT), START_S + STEP_S):
        encoder.offsets_s = dict.fromkeys(encoder.tracks, offset_s)
        await encoder.send_segments(segments, is_omitted=lambda _, segment: segment in missed_segments)
    if refused_segments := sorted({segment for (_, segment), status in encoder.statuses.items() if status == 409}):
        cluster.add_violation("refused", f"{gateway} answered 409 for {refused_segments=}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        send_run(cluster, "gateway-1", range(get_option("first", 4), 7)),
        send_run(cluster, "gateway-2", range(11, SEGMENT_COUNT)),
    )
    await end_stream(cluster)
    published_segments = {segment for _, segment, _ in await read_tags(cluster, "video")}
    if missing_segments := sorted(set(range(SEGMENT_COUNT)) - published_segments):
        cluster.add_violation("unpublished", f"{missing_segments=}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(2))
