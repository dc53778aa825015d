"""An edge that has just started steers the viewers of a healthy pool to itself, whatever the weights are.

Promise: steering weights survive restarts, and viewers leave only an edge that has failed or is steered away.
Trigger: provider b is a pool with two members, and the weights are a=1 and b=999. A viewer of b polls the steering
manifest at edge-1 of provider a, which is restarted. With `restarts_shield=1` (the default), so is the shield.
Expected: every reply has b first. With --control, provider b has configured edges instead of a pool.
"""

import asyncio
import json
import re
from urllib.parse import urlsplit

from support.cluster import Cluster
from support.deployment import CONFIG_ARGUMENTS, Node
from support.environment import BASE_PORT, BINARY, IS_CONTROL, get_option, get_time, log_event, require_condition
from support.publisher import Publisher
from support.runner import run_case

# From 20 polls a second, the edges expect their probes of an unused edge to be followed.
POLL_INTERVAL_S = 0.08
POOL_PORT = BASE_PORT + 100
POOL_LINE = f"b-* edge 127.0.0.1 public_host=*.b.localhost provider=b base_port={POOL_PORT}\n"


class PoolCluster(Cluster):
    def run_init(self, *arguments, is_checked=True):
        lines = "".join(map(Node.format_line, self.nodes.values()))
        (self.directory / "hosts.txt").write_text(lines + POOL_LINE * (not IS_CONTROL))
        return self.run_command("init", "hosts.txt", "--output-dir", "cluster", *arguments, is_checked=is_checked)


async def run_scenario(cluster) -> str | None:
    for number in [] if IS_CONTROL else [1, 2]:
        options = ["--name", f"b-{number}", "--port-offset", str(5 * number)]
        cluster.start_process(f"b-{number}", [BINARY, "node", "--config", "cluster/pools/b/livetier.toml", *options])
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.start()
    await asyncio.to_thread(cluster.run_command, "steer", "--weights=a=1,b=999", *CONFIG_ARGUMENTS)
    await asyncio.sleep(5)
    text = (await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8?steering=true")).body.decode()
    require_condition('PATHWAY-ID="b"' in text, f"provider b is not offered: {text}")
    url = urlsplit(re.search(r'SERVER-URI="(.*?)"', text)[1])
    path, wrong_replies = f"/live/final/steering.json?{url.query}&_HLS_pathway=b", []
    log_event(f"{url.geturl()}: {(await cluster.fetch_from_edge('edge-1', path)).body.decode()}")
    for _ in range(3):
        cluster.restart_nodes(["edge-1"] + cluster.shields * get_option("restarts_shield", 1))
        started_at, wrong_times = get_time(), []
        while get_time() < started_at + 6:
            response = await cluster.fetch_from_edge("edge-1", path)
            if response.is_success and (priority := json.loads(response.body)["PATHWAY-PRIORITY"])[0][0] != "b":
                wrong_times.append(round(get_time() - started_at, 2))
                wrong_replies.append(priority)
            await asyncio.sleep(POLL_INTERVAL_S)
        log_event(f"wrong replies from and until {wrong_times[:1] + wrong_times[-1:]} s after the start")
    if wrong_replies:
        return f"{len(wrong_replies)} replies moved the viewer off provider b, such as {wrong_replies[0]}"


if __name__ == "__main__":
    run_case(run_scenario, PoolCluster(shield_count=1, edge_count=2 if IS_CONTROL else 1))
