"""An encoder that restarts with continuous timestamps loses its first segment if they overlap by a few frames.

Trigger: ffmpeg publishes 12.1 s and exits. The next one starts at once with `-output_ts_offset 12`. No fault.
Expected: all 363 + 300 frames. `--control` uses `-output_ts_offset 12.5`.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

OPTIONS = "-format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative"


async def check_stream(cluster: GatewayCluster, stream: str, second_options: str) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 12.1, OPTIONS, stream))
    options = f"{OPTIONS} {second_options} -output_ts_offset {12.5 if IS_CONTROL else 12}"
    await wait_for_exit(start_dash_encoder(cluster, 10, options, stream))
    await asyncio.sleep(3)
    frame_count = await count_published_samples(cluster, "stream0", stream)
    if frame_count != 663:
        cluster.add_violation("lost media", f"{stream} has frame_count={frame_count}, expected 663")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(check_stream(cluster, "same", ""), check_stream(cluster, "resized", "-s 128x72"))
    log_event(f"counters: {await cluster.get_gateway_counters()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
