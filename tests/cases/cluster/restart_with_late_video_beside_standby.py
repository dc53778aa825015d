"""With a standby, a restart whose video starts late loses confirmed media.

Trigger: one encoder sends the same media to two gateways. It restarts, and its video then starts 1.1 to 1.7 s after
its audio. There is no fault.
Expected: every confirmed fragment is published once. `--control` starts both tracks together. `--single` omits the standby.
"""

import asyncio
import sys

from support.environment import IS_CONTROL, get_time
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

GATEWAY_COUNT = 1 if "--single" in sys.argv else 2


async def run_encoder(encoder: ScriptedEncoder, start_time: float, segment_count: int) -> None:
    async def send_request(track: str, index: int) -> None:
        media_time = start_time + 2 * index + encoder.offsets_s.get(track, 0)
        await asyncio.sleep(media_time - get_time())
        await encoder.send_segment(track, index, start_time=media_time)

    await asyncio.sleep(start_time - get_time())
    await encoder.send_inits()
    await asyncio.gather(*(send_request(track, index) for track in encoder.tracks for index in range(segment_count)))


async def check_stream(cluster: GatewayCluster, index: int, video_offset_s: float, standby_delay_s: float) -> None:
    stream = f"offset-{round(video_offset_s * 1000)}-delay-{round(standby_delay_s * 1000)}-{index}"
    start_time, jobs = get_time() + index * 0.13, []
    for gateway, delay_s in zip(cluster.gateways, (0, standby_delay_s)):
        first = ScriptedEncoder(cluster, "a", stream, gateway, payload_bytes=100)
        offsets_s = {"video": 0 if IS_CONTROL else video_offset_s}
        second = ScriptedEncoder(cluster, "b", stream, gateway, payload_bytes=100, offsets_s=offsets_s)
        jobs += [run_encoder(first, start_time + delay_s, 3), run_encoder(second, start_time + 7 + delay_s, 6)]
    await asyncio.gather(*jobs)
    await asyncio.sleep(5)
    await cluster.wait_until_drained()
    for track in second.tracks:
        if lost := list_lost_segments(second, track, await read_tags(cluster, track, stream)):
            cluster.add_violation("lost media", f"stream={stream} track={track} lacks confirmed segments {lost}")


async def run_scenario(cluster: GatewayCluster) -> None:
    cases = [(offset_s, delay_s) for offset_s in (1.1, 1.4, 1.7) for delay_s in (0, 0.05, 0.2)] * 2
    await asyncio.gather(*(check_stream(cluster, index, *case) for index, case in enumerate(cases)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=GATEWAY_COUNT))
