"""The gateway cuts an encoder's regular 3 s segments into 2 s + 1 s, so the MPD's numbers drift from the real ones. No fault.

Promise: PB-20, PB-21, P2b.
Trigger: stock ffmpeg with `-seg_duration 3 -g 30`: constant segments, and a key frame every second.
Expected: the segment that the MPD makes current is at the live edge.
--control: `-g 90`, so that a segment has one key frame.
"""

import asyncio

from encoder_support import check_dash_live_number, count_published_samples, start_dash_encoder
from gateway_support import IS_CONTROL, GatewayCluster, run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    start_dash_encoder(cluster, 90, f"-seg_duration 3 -g {90 if IS_CONTROL else 30}")
    await asyncio.sleep(36)
    await check_dash_live_number(cluster)
    await count_published_samples(cluster, "stream0")


if __name__ == "__main__":
    run_case(run_scenario)
