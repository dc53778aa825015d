"""A publisher leaves a healthy origin for a leader that it reaches over a slow link, and its parts are seconds late.

Promise: docs/encoders.md: a publisher or gateway retries at the next origin after 60 ms of silence or three times the
median latency; players get each part within about 1 s.
Trigger: origin-1, which the publisher uses first, is a follower. Only the link from the publisher to the leader is
limited, to `bytes_per_s=` (100,000), under a ladder of 3.5 Mbit/s. `target=origin-1` limits that link instead,
and `fast=origin-3` the links to the other two origins.
Expected: every part is acknowledged within 1 s of its scheduled time. `--control` limits no link.
"""

import asyncio
import json

from support.environment import BINARY, IS_CONTROL, get_option, log_event, require_condition
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster):
    for _ in range(10):
        await asyncio.sleep(1)
        if (leader := await cluster.find_leader()) != "origin-1":
            break
        cluster.kill_node(leader)
        await asyncio.sleep(2)
        cluster.start_node(leader)
        await cluster.wait_until_ready(cluster.origins)
    require_condition(leader != "origin-1", "origin-1 stays the leader")
    if not IS_CONTROL:
        # The publisher uses the configuration of gateway-1, and so its proxies.
        fast_origin = get_option("fast", "")
        targets = set(cluster.origins) - {fast_origin} if fast_origin else {get_option("target", leader)}
        cluster.set_links(["gateway-1"], sorted(targets), bytes_per_s=get_option("bytes_per_s", 100_000))
    command = [BINARY, "publish", "--config", cluster.get_config_path("gateway-1"), "--stream", "match", "--json"]
    process = cluster.start_process("publish", [*command, "--duration", "20", "--video-kbps", "400,3000"])
    await asyncio.to_thread(process.wait, 90)
    text = (cluster.directory / "publish.log").read_text()
    delays_ms = json.loads(text[text.index("\n{") :])["scheduled_to_acknowledged_ms"]
    log_event(f"leader={leader} delays_ms={delays_ms}")
    if delays_ms["max"] > 1000:
        return f"a part was acknowledged {delays_ms['max']:.0f} ms after its scheduled time"


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(has_gateway_proxies=True))
