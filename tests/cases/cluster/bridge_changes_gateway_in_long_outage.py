"""The spool of a bridge's first gateway is skipped if the bridge has moved to a second one during a long outage of the origins.

Promise: media that waits in a spool while the origins are unreachable is all published afterwards (docs/gateway.md,
Outages).
Trigger: the origins have no quorum, and the video has 3 Mbit/s. After `first_s` (100) gateway-1 is restarted, so the bridge continues its run at gateway-2.
The origins return `second_s` (32) later, when both gateways are running.
Expected: every frame is published, without a discontinuity.
--control: gateway-1 is not restarted.
"""

import asyncio
import subprocess

from support.environment import BASE_PORT, BINARY, HOST, IS_CONTROL, get_option, log_event
from support.ffmpeg import FIXED_GOP, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

FIRST_S, SECOND_S = get_option("first_s", 100), get_option("second_s", 32)
DURATION_S = 8 + FIRST_S + SECOND_S + 10


async def run_scenario(cluster: GatewayCluster) -> None:
    path, url = cluster.directory / "input.flv", f"rtmp://{HOST}:{BASE_PORT + 150}"
    source = f"testsrc2=s=96x64:r=30:d={DURATION_S}[out0];sine=r=48000:d={DURATION_S}[out1]"
    subprocess.run(
        [
            *f"ffmpeg -v error -nostdin -f lavfi -i {source} {FIXED_GOP} -b:v 3000k -maxrate 3000k -bufsize 3000k -nal-hrd cbr -c:a aac".split(),
            path,
        ],
        check=True,
    )
    cluster.start_process(
        "bridge", [BINARY, "bridge", "--config", cluster.config_path, "--listen", url, "--stream", "final"]
    )
    await asyncio.sleep(2)
    sender = cluster.start_process(
        "ffmpeg", ["ffmpeg", "-v", "error", "-re", "-i", path, "-c", "copy", "-f", "flv", f"{url}/live/key"]
    )
    await asyncio.sleep(8)
    for origin in cluster.origins[:2]:
        cluster.pause_node(origin)
    await asyncio.sleep(FIRST_S)
    if not IS_CONTROL:
        cluster.kill_node("gateway-1")
        await asyncio.sleep(1)
        cluster.start_node("gateway-1")
    await asyncio.sleep(SECOND_S)
    for origin in cluster.origins[:2]:
        cluster.resume_node(origin)
    await wait_for_exit(sender)
    await cluster.wait_until_drained()
    await asyncio.sleep(2)
    frame_count = await count_published_samples(cluster, "video")
    await count_published_samples(cluster, "audio")
    log_event((await cluster.send_to_origin("/v1/streams/final/sources", scope="admin")).body.decode())
    log_event(f"bridge errors: {(cluster.directory / 'bridge.log').read_text().count('ERROR')}")
    if frame_count != DURATION_S * 30:
        cluster.add_violation("lost frames", f"{frame_count} of {DURATION_S * 30} frames are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(2))
