"""One slightly late request of the healthy encoder is given to a refused one, and all later segments get the wrong section.

Trigger: a second encoder with another width starts 0.6 or 1 s after the first, and is refused. One request of the first
starts 0.4 or 0.7 s late. In the stream "stopped", the second encoder has sent its last segment by then.
Expected: only the first encoder's segments, with its section. `--control` omits the delay.
"""

import asyncio

from support.gateway import GatewayCluster
from support.runner import run_case
from support.second_encoder import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        check_stream(cluster, "near", 0.6, 8, delay_s=0.4),
        check_stream(cluster, "far", 1, 8, delay_s=0.7),
        check_stream(cluster, "stopped", 1, 5, delay_s=0.7),
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
