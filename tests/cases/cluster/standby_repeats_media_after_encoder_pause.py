"""A standby publishes the last 6 s again, if the encoder once paused for 6 s without a jump in its timestamps.

Trigger: one encoder feeds two gateways. It pauses for 6 s, and continues in real time with contiguous timestamps. The standby gateway
restarts later. Then the encoder exits (default), or the active gateway is killed (`kill`).
Expected: no segment is published twice.
--control: the encoder does not pause.
"""

import asyncio
import sys

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster, restart_gateway
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    active, standby = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await active.send_inits()
    await active.send_segments(range(2))
    await standby.send_inits()
    await asyncio.gather(active.send_segments(range(2, 4)), standby.send_segments(range(2, 4)))
    await asyncio.sleep(0 if IS_CONTROL else 6)
    uploads = asyncio.gather(active.send_segments(range(4, 17)), standby.send_segments(range(4, 17)))
    await asyncio.sleep(3.8)
    await restart_gateway(cluster, "gateway-2")
    if "kill" in sys.argv:
        await asyncio.sleep(15)
        cluster.kill_node("gateway-1")
    await uploads
    await cluster.wait_until_drained()
    for track in active.tracks:
        positions = [(segment, index) for _, segment, index in await read_tags(cluster, track)]
        if repeated := sorted({position[0] for position in positions if positions.count(position) > 1}):
            cluster.add_violation("repeated", f"track {track}: both gateways published segments {repeated}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
