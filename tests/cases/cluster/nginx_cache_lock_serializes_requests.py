"""Behind nginx with request collapsing, concurrent requests for a protected stream were answered one by one, over 5 s.

Promise: P3a.
Trigger: deploy/nginx/livetier.conf, which has `proxy_cache_lock on`. 12 clients with one token request one URL at once.
Expected: every response arrives within 1.5 s. Media bodies are identical, and each blocking reload names the requested part.
--control: no `proxy_cache_lock`.
"""

import asyncio
import hashlib
import re
import subprocess
import sys
from pathlib import Path

from support.cluster import Cluster
from support.environment import BASE_PORT, HOST, log_event
from support.publisher import Publisher
from support.runner import run_case

CACHE_PORT = BASE_PORT + 49
CACHE_TOKEN = "cache-secret"
SHIPPED_PATH = Path(__file__).parents[3] / "deploy/nginx/livetier.conf"
NGINX_CONFIGURATION = """daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off;
    client_body_temp_path temp; fastcgi_temp_path temp; proxy_temp_path temp; scgi_temp_path temp; uwsgi_temp_path temp;
    include livetier.conf;
}
"""


async def run_scenario(cluster: Cluster) -> None:
    def run_token_command(*arguments: str) -> str:
        return cluster.run_command(
            "playback-token", *arguments, "--config", cluster.get_config_path("edge-1")
        ).stdout.strip()

    run_token_command("add-key")
    token = run_token_command("create", "--stream", "final", "--ttl", "600")
    with open(cluster.get_config_path("edge-1"), "a") as file:
        file.write('protected_streams = ["final"]\n')
        file.write(f'[[tokens]]\nscope = "cache"\nsha256 = "{hashlib.sha256(CACHE_TOKEN.encode()).hexdigest()}"\n')
    text = SHIPPED_PATH.read_text()
    for placeholder, value in {
        "10.0.2.1:8431": f"{HOST}:{cluster.ports['edge-1'] + 1}",
        "listen 80": f"listen {HOST}:{CACHE_PORT}",
        "/var/cache/nginx/livetier": "cache",
        "CACHE_TOKEN": CACHE_TOKEN,
        "proxy_cache_lock on": "proxy_cache_lock off" if "--control" in sys.argv else "proxy_cache_lock on",
    }.items():
        text = text.replace(placeholder, value)
    (cluster.directory / "livetier.conf").write_text(text)
    (cluster.directory / "nginx.conf").write_text(NGINX_CONFIGURATION)
    cluster.helper_processes.append(
        subprocess.Popen(["nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "stderr"])
    )
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(4)
    for kind in ("reload", "part", "plain reload"):
        index = publisher.live_positions["v0"]
        name = f"p{index}.m4s" if kind == "part" else f"live.m3u8?_HLS_msn={index // 6}&_HLS_part={index % 6}"
        if kind == "plain reload":
            name, index = "live.m3u8", index - 3
        responses = await asyncio.gather(
            *[cluster.send_once(CACHE_PORT, f"/t/{token}{publisher.get_track_path('v0')}{name}") for _ in range(12)]
        )
        delays_s = sorted(round(response.finished_at - response.sent_at, 1) for response in responses)
        log_event(f"{kind}: {len({response.body for response in responses})} distinct bodies, delays_s={delays_s}")
        for response in responses:
            is_correct = (
                response.body == publisher.uploads["v0"][index].body
                if kind == "part"
                else any(int(value) >= index for value in re.findall(rb'EXT-X-PART:.*"p(\d+)\.m4s"', response.body))
            )
            if not is_correct:
                cluster.add_violation("wrong body", f"{kind}: {response.describe()}")
        if delays_s[-1] > 1.5:
            cluster.add_violation("delay", f"{kind}: the slowest response took {delays_s[-1]} s")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
