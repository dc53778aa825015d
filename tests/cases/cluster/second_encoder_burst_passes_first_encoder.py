"""A second encoder's burst displaces the healthy encoder's segments, whose later ones get the second one's section.

Promise: docs/encoders.md, a second encoder "gets 409 `other_encoder` until the first falls silent".
Trigger: the first encoder runs without a fault. After 4.6 to 7.3 s a second one starts with another width, sends its
first 9 s at once, which passes the first one's timestamps, and stops after 10 s of media.
Expected: only the first encoder's segments, with its section. `--control` omits the burst.
"""

import asyncio

from gateway_support import GatewayCluster, run_case
from second_encoder_support import check_stream


async def run_scenario(cluster: GatewayCluster) -> None:
    offsets_s = (4.6, 5.9, 6.4, 7.3)
    await asyncio.gather(
        *(check_stream(cluster, f"offset-{round(10 * offset_s)}", offset_s, 5, burst_s=9) for offset_s in offsets_s)
    )


if __name__ == "__main__":
    run_case(run_scenario)
