"""Replacing an encoder by starting the new one first loses the new one's audio, or its lip sync.

Promise: a second encoder is refused until the first stops, and is then published.
Trigger: the second ffmpeg starts 5 s before the first exits. Both encode the same audio; options="-af volume=0.5" changes it.
Expected: audio and video lack under 3 s against each other, and end within 0.2 s.
--control: the second ffmpeg starts after the first has exited.
"""

import asyncio

from support.environment import IS_CONTROL, get_option
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import measure_ffmpeg_tracks
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    first = start_dash_encoder(cluster, 12)
    await (wait_for_exit(first) if IS_CONTROL else asyncio.sleep(7))
    await wait_for_exit(start_dash_encoder(cluster, 30, "-s 128x64 " + get_option("options", "")))
    await cluster.wait_until_drained()
    durations_s, end_times_s = await measure_ffmpeg_tracks(cluster)
    if abs(durations_s[0] - durations_s[1]) > 3 or abs(end_times_s[0] - end_times_s[1]) > 0.2:
        cluster.add_violation(
            "audio", f"video and audio have {durations_s=} and {end_times_s=}: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
