"""After a 2 s run, a restart with the same audio (silence, a tone) and other video loses its first audio segment.

Promise: an encoder restart costs one discontinuity (a variant of G18 and G24).
Trigger: ffmpeg exits after 2 s, and is started again after pause_s=1.
Expected: audio and video have the same duration.
--control: the second run's audio differs too.
"""

import asyncio

from support.environment import IS_CONTROL, get_option
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import measure_ffmpeg_tracks
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, get_option("first_duration_s", 2.0)))
    await asyncio.sleep(get_option("pause_s", 1))
    await wait_for_exit(start_dash_encoder(cluster, 20, "-vf hflip" + " -af volume=0.5" * IS_CONTROL))
    await cluster.wait_until_drained()
    durations_s, end_times_s = await measure_ffmpeg_tracks(cluster)
    if abs(durations_s[0] - durations_s[1]) > 1 or abs(end_times_s[0] - end_times_s[1]) > 0.2:
        cluster.add_violation(
            "audio", f"video and audio have {durations_s=} and {end_times_s=}: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
