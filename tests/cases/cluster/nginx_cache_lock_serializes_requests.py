"""Behind nginx with request collapsing, concurrent requests for a protected stream are answered one by one, over 5 s.

Promise: PB-23, and docs/players.md ("A stock cache needs no rules"; "a shared cache passes every request on"). P3a needs 1 s.
Trigger: the project's nginx.conf plus `proxy_cache_lock on`. 12 clients with one token request one URL at once.
Expected: every response arrives within 1.5 s. Media bodies are identical, and each playlist names the requested part.
--control: no `proxy_cache_lock`.
"""

import asyncio
import re
import subprocess
import sys

from audit_support import BASE_PORT, BINARY, HOST, Cluster, Publisher, log_event, run_audit

CACHE_PORT = BASE_PORT + 49
NGINX_CONFIGURATION = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off;
    client_body_temp_path temp; fastcgi_temp_path temp; proxy_temp_path temp; scgi_temp_path temp; uwsgi_temp_path temp;
    proxy_cache_path cache keys_zone=live:10m;
    server {{
        listen {host}:{port};
        location / {{ proxy_pass http://{host}:{edge_port}; proxy_http_version 1.1; proxy_cache live; proxy_cache_lock {lock}; }}
    }}
}}
"""


async def run_scenario(cluster: Cluster) -> None:
    def run_token_command(*arguments: str) -> str:
        return subprocess.check_output(
            [BINARY, "playback-token", *arguments, "--config", "livetier.toml"], cwd=cluster.directory, text=True
        ).strip()

    run_token_command("add-key")
    token = run_token_command("create", "--stream", "final", "--ttl", "600")
    with open(cluster.directory / "edge-1.toml", "a") as file:
        file.write('protected_streams = ["final"]\n')
    (cluster.directory / "nginx.conf").write_text(
        NGINX_CONFIGURATION.format(
            host=HOST,
            port=CACHE_PORT,
            edge_port=cluster.ports["edge-1"] + 1,
            lock="off" if "--control" in sys.argv else "on",
        )
    )
    cluster.helper_processes.append(
        subprocess.Popen(["nginx", "-p", cluster.directory, "-c", "nginx.conf", "-e", "stderr"])
    )
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(4)
    for kind in ("reload", "part"):
        index = publisher.live_positions["v0"]
        name = f"p{index}.m4s" if kind == "part" else f"live.m3u8?_HLS_msn={index // 6}&_HLS_part={index % 6}"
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
    run_audit(run_scenario, shield_count=1, edge_count=1)
