"""A second encoder that starts with a burst displaces the healthy one, whose segments then get the wrong section.

Promise: docs/encoders.md, a second encoder "gets 409 `other_encoder` until the first falls silent".
Trigger: the first encoder runs without a fault. After 5.8 or 7.8 s a second one starts with another width, sends its first
5 s at once (as ffmpeg does after it has probed a live source), and stops after 6 s of media.
Expected: only the first encoder's segments, with its section. `--control` omits the burst.
"""

import asyncio

from gateway_support import GatewayCluster, run_case
from second_encoder_support import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        check_stream(cluster, "early", 5.8, 3, burst_s=5),
        check_stream(cluster, "later", 7.8, 3, burst_s=5),
    )


if __name__ == "__main__":
    run_case(run_scenario)
