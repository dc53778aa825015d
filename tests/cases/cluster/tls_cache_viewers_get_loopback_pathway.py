"""PB-23, ED-6, D5: behind a stock cache that `edge.provider_urls` names, a steered viewer has both providers.

Trigger: nginx terminates TLS as provider a, and forwards to the edge's `http` listener, as the project's
nginx.conf does and as Varnish must. It sends `X-Forwarded-Proto` and `Forwarded`. Provider b is a plain edge.
`--control` forwards to the edge's `https` listener instead. Needs `nginx` on PATH.
Expected: every URL in the steered playlist, MPD and steering manifest is HTTPS.
The bug: provider b's pathway and the steering URL name that edge's cleartext listener. `livetier init`
binds it to 127.0.0.1, so the viewer is sent to `http://edge-2.localhost:PORT`, its own machine.
"""

import asyncio
import json
import os
import re
import ssl
import subprocess
import sys
import urllib.request

from audit_support import BASE_PORT, HOST, Publisher, log_event, run_audit

CACHE_PORT = BASE_PORT + 190
CACHE_URL = f"https://{HOST}:{CACHE_PORT}"
NGINX_CONFIGURATION = """daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off;
    client_body_temp_path temp; fastcgi_temp_path temp; proxy_temp_path temp; scgi_temp_path temp; uwsgi_temp_path temp;
    server {{
        listen {host}:{port} ssl;
        ssl_certificate secrets/edge-1.https.pem;
        ssl_certificate_key secrets/edge-1.https.pem;
        location / {{
            proxy_pass {upstream_url};
            proxy_http_version 1.1;
            proxy_set_header Host $http_host;
            proxy_set_header X-Forwarded-Proto https;
            proxy_set_header Forwarded "proto=https";
        }}
    }}
}}
"""


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(3)
    port = cluster.ports["edge-1"]
    upstream_url = f"https://{HOST}:{port}" if "--control" in sys.argv else f"http://{HOST}:{port + 1}"
    (cluster.directory / "nginx.conf").write_text(
        NGINX_CONFIGURATION.format(host=HOST, port=CACHE_PORT, upstream_url=upstream_url)
    )
    command = ["nginx", "-p", os.fspath(cluster.directory), "-c", "nginx.conf", "-e", "stderr"]
    cluster.helper_processes.append(subprocess.Popen(command))
    await asyncio.sleep(2)
    context = ssl.create_default_context(cafile=cluster.directory / "ca.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
    for file in ("master.m3u8?steering=true", "manifest.mpd?steering=true", "steering.json"):
        origins = set()
        for _ in range(20):
            text = await asyncio.to_thread(
                lambda: opener.open(f"{CACHE_URL}/live/final/{file}", timeout=5).read().decode()
            )
            origins.update(re.findall(r"(https?://[^/]+)/live/", text))
        log_event(f"{file}: {json.dumps(sorted(origins))}")
        if cleartext_origins := [origin for origin in origins if origin.startswith("http://")]:
            cluster.add_violation("pathway", f"{file} sends a viewer that uses TLS to {cleartext_origins}")


if __name__ == "__main__":
    run_audit(
        run_scenario,
        shield_count=1,
        edge_count=2,
        settings=f'[edge]\nthreads = 1\nprovider_urls = {{ a = "{CACHE_URL}" }}\n',
    )
