"""A second encoder's segment replaces the healthy encoder's, whose request is suspended after the second one's burst.

Trigger: the first encoder runs without a fault. After 5.2 to 5.7 s a second one starts with another width, sends its
first 5 s at once, and continues in real time. Its requests then follow the first encoder's by 0.2 to 0.7 s.
Expected: only the first encoder's segments, with its section. `--control` omits the burst.
"""

import asyncio

from support.gateway import GatewayCluster
from support.runner import run_case
from support.second_encoder import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        check_stream(cluster, "offset-52", 5.2, 6, burst_s=5),
        check_stream(cluster, "offset-55", 5.5, 6, burst_s=5),
        check_stream(cluster, "offset-57", 5.7, 6, burst_s=5),
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
