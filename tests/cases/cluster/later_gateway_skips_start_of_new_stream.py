"""The gateway whose encoder started later can win a new stream, and the other one's confirmed start is discarded.

Trigger: no fault. Two redundant encoders upload whole 4 s segments, and start 3 s apart. It is a race, so the script uses 16 streams.
Expected: each stream starts with the first encoder's first fragment.
--control: the second encoder starts 10 s later, when the stream exists.
"""

import asyncio

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import probe_frames, read_track
from support.runner import run_case


async def check_start(cluster, index: int) -> None:
    stream, options = f"final-{index}", "-streaming 0 -ldash 0 -frag_type none -seg_duration 4"
    await asyncio.sleep(index * 0.9)
    first = start_dash_encoder(cluster, 16, options, stream)
    await asyncio.sleep((10 if IS_CONTROL else 3) + index / 160)
    await wait_for_exit(start_dash_encoder(cluster, 12, f"{options} -s 64x36", stream, gateway="gateway-2"))
    await wait_for_exit(first)
    widths = [
        probe_frames(segment)[0][0][1] for segment in await read_track(cluster, "stream0", stream) if segment.msn == 0
    ]
    if widths != [96]:
        cluster.add_violation(
            "lost media", f"stream={stream} starts with widths={widths}, without the first encoder's first 3 s"
        )


async def run_scenario(cluster) -> None:
    await asyncio.gather(*[check_start(cluster, index) for index in range(16)])


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
