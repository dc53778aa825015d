"""A second encoder's burst displaces the healthy encoder's segments, whose later ones get the second one's section.

Trigger: the first encoder runs without a fault. After 4.6 to 7.3 s a second one starts with another width, sends its
first 9 s at once, which passes the first one's timestamps, and stops after 10 s of media.
Expected: only the first encoder's segments, with its section. `--control` omits the burst.
"""

import asyncio

from support.gateway import GatewayCluster
from support.runner import run_case
from support.second_encoder import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    offsets_s = (4.6, 5.9, 6.4, 7.3)
    await asyncio.gather(
        *(check_stream(cluster, f"offset-{round(10 * offset_s)}", offset_s, 5, burst_s=9) for offset_s in offsets_s)
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
