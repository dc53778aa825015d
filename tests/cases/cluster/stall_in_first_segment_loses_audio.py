"""A new stream loses confirmed audio if its encoder resumes while the gateway creates the stream.

Trigger: 2.5 s video and 2 s audio segments. The uploads stall for over 5 s after the first segment, and audio resumes
0.5 s before video. The origins are 80 ms (round trip) from the gateway. Each stream has another phase.
Expected: every sample that got 200 is published.
--control: the uploads resume 2 s later, when the stream exists.
"""

import asyncio

from support.environment import IS_CONTROL, get_time
from support.gateway import GatewayCluster
from support.replay import Replay, record_media
from support.runner import run_case


class StalledReplay(Replay):
    resume_s = 0.0

    async def send_segment(self, gateway: str, track: str, index: int, lag_s: float, stop_s: float) -> int:
        if index == 1:
            await asyncio.sleep(self.start_time + self.resume_s + 0.5 * (track == "stream0") - get_time())
        return await super().send_segment(gateway, track, index, lag_s, stop_s)


async def run_scenario(cluster) -> None:
    cluster.set_links(cluster.gateways, cluster.origins, delay_s=0.04)
    media = record_media("-g 75", 14)
    replays = [StalledReplay(cluster, f"final-{index}", media) for index in range(8)]
    for index, replay in enumerate(replays):
        replay.resume_s = 7.55 + index * 0.07 + 2 * IS_CONTROL
    await asyncio.gather(*[replay.send_media(has_retries=True) for replay in replays])
    await cluster.wait_until_drained()
    for replay in replays:
        await replay.check_samples()


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
