"""A false start of an encoder with whole segments sets a part target that refuses all its later runs.

Trigger: ffmpeg with one fragment in each 2 s segment stops after 1.2 s, and starts 7 s later with the same settings.
Expected: all 456 frames. `--control` restarts it after 2 s.
"""

import asyncio
import json

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

OPTIONS = "-streaming 0 -ldash 0 -frag_type none -format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative"


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 1.2, OPTIONS))
    await asyncio.sleep(2 if IS_CONTROL else 7)
    await wait_for_exit(start_dash_encoder(cluster, 14, OPTIONS))
    await asyncio.sleep(3)
    await cluster.wait_until_drained()
    status = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)
    log_event(f"part_target_s={status['part_target_s']}, counters: {await cluster.get_gateway_counters()}")
    frame_count = await count_published_samples(cluster, "stream0")
    if frame_count != 456:
        cluster.add_violation("lost media", f"frame_count={frame_count}, expected 456")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
