"""With one encoder on two gateways, the standby does not complete the interrupted segment after ordinary faults.

Trigger, by the first argument. Each stream has another phase.
  restart     the active gateway is killed and started at once; the documented ffmpeg options
  request     one video request to the active gateway is cut; the documented ffmpeg options
  short_part  all connections to the active gateway close; one fragment per frame
Expected: every sample that got 200 from either gateway is published.
--control: all connections to the active gateway close, with the documented ffmpeg options.
"""

import asyncio
import json
import sys

from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.replay import FORMATS, Replay, record_media
from support.runner import run_case

MODE = "control" if IS_CONTROL else [*sys.argv, "restart"][1]
FAULT_TIME_S = 12


class InterruptedReplay(Replay):
    active_gateway, cut_s = None, 0.0

    async def send_segment(self, gateway: str, track: str, index: int, lag_s: float, stop_s: float) -> int:
        if (
            gateway == self.active_gateway
            and MODE != "restart"
            and (MODE != "request" or (track, index) == ("stream0", 5))
        ):
            stop_s = self.cut_s
        return await super().send_segment(gateway, track, index, lag_s, stop_s)


async def run_scenario(cluster) -> None:
    media = record_media(FORMATS["frames" if MODE == "short_part" else "documented"], 20)
    replays = [InterruptedReplay(cluster, f"final-{index}", media, 0.15 + index / 3) for index in range(6)]
    uploads = asyncio.gather(*[replay.send_media(gateway) for replay in replays for gateway in cluster.gateways])
    fault_time = get_time() + FAULT_TIME_S
    await asyncio.sleep(8)
    for replay in replays:
        status = json.loads((await cluster.send_to_origin(f"/v1/streams/{replay.stream}")).body)
        replay.active_gateway, replay.cut_s = status["writer"].partition(".")[0], fault_time - replay.start_time
    writers = [replay.active_gateway for replay in replays]
    log_event(f"writers={writers}")
    await asyncio.sleep(fault_time - get_time())
    if MODE == "restart":
        cluster.restart_nodes([max(writers, key=writers.count)])
    await uploads
    await cluster.wait_until_drained()
    for replay in replays:
        await replay.check_samples()


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
