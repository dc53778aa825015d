"""A writer publishes audio again that the standby has just used to complete the writer's segment.

Trigger: one encoder feeds two gateways with one request per fragment, and the standby's copy trails by 0.25 to 0.6 s. The writer
misses 1 to 3 fragments of both tracks in the middle of a segment, as during a short restart.
Expected: no fragment is published twice. `--control` omits no fragment.
"""

import asyncio

from support.environment import IS_CONTROL, get_time
from support.gateway import GatewayCluster
from support.published import list_repeated_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def send_track(encoder: ScriptedEncoder, track: str, start_time: float, omitted: tuple) -> None:
    fragments = [fragment for segment in range(8) for fragment in encoder.build_fragments(track, segment)]
    for index, fragment in enumerate(fragments):
        await asyncio.sleep(start_time + index / 3 - get_time())
        if IS_CONTROL or index not in omitted:
            await encoder.cluster.upload_file(encoder.run_path, f"{track}/{index}.m4s", fragment, encoder.gateway)


async def run_encoder(encoder: ScriptedEncoder, start_time: float, omitted=()) -> None:
    await asyncio.sleep(start_time - get_time())
    await encoder.send_inits()
    await asyncio.gather(*(send_track(encoder, track, start_time, omitted) for track in encoder.tracks))


async def check_stream(cluster: GatewayCluster, index: int, lag_s: float, omitted: tuple) -> None:
    stream, start_time = f"stream-{index}", get_time() + 0.11 * index
    await asyncio.gather(
        run_encoder(ScriptedEncoder(cluster, "a", stream, "gateway-1"), start_time, omitted),
        run_encoder(ScriptedEncoder(cluster, "a", stream, "gateway-2"), start_time + lag_s),
    )
    await asyncio.sleep(5)
    if repeated := list_repeated_segments(await read_tags(cluster, "audio", stream)):
        cluster.add_violation("repeated media", f"{stream}: lag_s={lag_s}, omitted={omitted}, repeated={repeated}")


async def run_scenario(cluster: GatewayCluster) -> None:
    variants = [
        (lag_s, omitted)
        for lag_s in (0.25, 0.4, 0.5, 0.6)
        for omitted in ((25,), (26,), (28,), (25, 26), (26, 27), (25, 26, 27))
    ]
    await asyncio.gather(*(check_stream(cluster, index, *variant) for index, variant in enumerate(variants)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
