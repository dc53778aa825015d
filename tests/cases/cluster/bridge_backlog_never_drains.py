"""After a short outage, the bridge repeats one batch for ever on a link that is faster than its stream.

Promise: the bridge holds and repeats uploads while no gateway answers, and publishes them afterwards.
Trigger: a stream of 0.75 Mbit/s, a link of 1.5 Mbit/s from the bridge to the gateway, and 15 s in which that link carries nothing.
The link is a kernel token bucket, so the script needs `unshare`, `ip` and `tc`.
Expected: 55 s after the outage, the video is under 10 s behind the sender. The backlog needs 15 s at this rate.
--control: there is no outage.
"""

import asyncio
import re

from support.bridge import Bridge
from support.environment import IS_CONTROL, get_time, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.namespaces import add_token_bucket, enter_network_namespace, set_token_bucket
from support.published import get_start_s, read_track
from support.runner import run_case

DURATION_S = 100
OPEN_LINK = "rate 1500kbit burst 16k latency 100ms"
VIDEO_OPTIONS = "-vf noise=alls=30:allf=t -b:v 700k -minrate 700k -maxrate 700k -bufsize 700k -x264-params nal-hrd=cbr"


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "source.ts", DURATION_S, options=VIDEO_OPTIONS, audio="-c:a aac -b:a 32k")
    add_token_bucket([cluster.ports["gateway-1"]], OPEN_LINK)
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    sender, started_at = bridge.start_sender("source.ts"), get_time()

    async def measure_delay_s() -> float:
        """Returns by how much the newest published video trails the sender."""
        segments = [segment for segment in await read_track(cluster, "video") if not segment.is_gap]
        delay_s = get_time() - started_at - (get_start_s(segments[-1]) - get_start_s(segments[0]))
        log_event(f"delay_s={delay_s:.1f}")
        return delay_s

    await asyncio.sleep(12)
    if await measure_delay_s() > 6:
        raise RuntimeError("the stream is late before the outage")
    if not IS_CONTROL:
        set_token_bucket("rate 8bit burst 16k limit 1")
        await asyncio.sleep(15)
        set_token_bucket(OPEN_LINK)
    await asyncio.sleep(55)
    delay_s = await measure_delay_s()
    if sender.poll() is not None:
        raise RuntimeError(f"the sender has exited: {bridge.read_log()[-500:]}")
    log_event(f"warnings: {re.findall('will be repeated.*', bridge.read_log())[-1:]}")
    if delay_s > 10:
        cluster.add_violation("stall", f"the video is {delay_s:.0f} s late, although the link has twice its rate")


if __name__ == "__main__":
    enter_network_namespace("mtu 1500 gso_max_size 1500 gso_max_segs 1")
    run_case(run_scenario, GatewayCluster())
