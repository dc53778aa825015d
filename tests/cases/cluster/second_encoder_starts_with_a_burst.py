"""A second encoder that starts with a burst displaces the healthy one, whose segments then get the wrong section.

Trigger: the first encoder runs without a fault. After 5.8 or 7.8 s a second one starts with another width, sends its first
5 s at once (as ffmpeg does after it has probed a live source), and stops after 6 s of media.
Expected: only the first encoder's segments, with its section. `--control` omits the burst.
"""

import asyncio

from support.gateway import GatewayCluster
from support.runner import run_case
from support.second_encoder import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        check_stream(cluster, "early", 5.8, 3, burst_s=5),
        check_stream(cluster, "later", 7.8, 3, burst_s=5),
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
