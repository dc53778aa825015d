"""An encoder that was blocked while its gateway was down gets 412 for good, although it never restarted.

Trigger: 6 s into a stream, the gateway is down for 19 s. ffmpeg is paused for 16 s of them, as in a connect to a host that reboots.
Expected: the stream continues.
--control: ffmpeg is not paused.
"""

import asyncio
import signal

from support.environment import IS_CONTROL, get_option
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = start_dash_encoder(cluster, 50, get_option("options", "-http_persistent 1"))
    await asyncio.sleep(6)
    cluster.kill_node("gateway-1")
    await asyncio.sleep(get_option("pause_delay_s", 3))
    if not IS_CONTROL:
        encoder.send_signal(signal.SIGSTOP)
    await asyncio.sleep(get_option("pause_s", 16))
    cluster.start_node("gateway-1")
    assert await cluster.wait_until_ready(["gateway-1"])
    encoder.send_signal(signal.SIGCONT)
    await wait_for_exit(encoder)
    await cluster.wait_until_drained()
    if (frame_count := await count_published_samples(cluster, "stream0")) < (25 if IS_CONTROL else 40) * 30:
        cluster.add_violation(
            "stopped", f"{frame_count} of 1500 frames are published: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
