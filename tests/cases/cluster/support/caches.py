"""nginx and Varnish in front of an edge, with the configurations of deploy/."""

import http.client
from pathlib import Path

from .environment import BASE_PORT, HOST, wait_until

DEPLOY_DIRECTORY = Path(__file__).parents[4] / "deploy"


async def start_cache(cluster, kind: str, cache_token: str) -> int:
    """Starts nginx or Varnish with the configuration of deploy/ in front of edge-1, and returns its port."""
    port, directory = BASE_PORT + {"nginx": 90, "varnish": 91}[kind], cluster.directory / kind
    directory.mkdir()
    text = (DEPLOY_DIRECTORY / kind / ("livetier.conf" if kind == "nginx" else "livetier.vcl")).read_text()
    replacements = {"10.0.2.1:8431": f"{HOST}:{cluster.ports['edge-1'] + 1}", "CACHE_TOKEN": cache_token}
    replacements |= {"listen 80": f"listen {HOST}:{port}", "/var/cache/nginx/livetier": "cache"}
    for old, new in replacements.items():
        text = text.replace(old, new)
    if kind == "nginx":
        paths = "".join(f"{name}_temp_path {name}; " for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        text = (
            f"daemon off; master_process off; pid nginx.pid; events {{}}\nhttp {{ access_log off; {paths}\n{text}\n}}"
        )
        command = ["nginx", "-p", directory, "-c", "cache.conf", "-e", "stderr"]
    else:
        command = ["varnishd", "-F", "-j", "none", "-n", directory / "state", "-T", "none", "-s", "malloc,64m"]
        command += ["-a", f"{HOST}:{port}", "-f", directory / "cache.conf"]
    (directory / "cache.conf").write_text(text)
    cluster.start_process(kind, command)

    async def is_ready() -> bool:
        return (await cluster.send_once(port, "/readyz")).status == 200

    if not await wait_until(is_ready, 20):
        raise RuntimeError(f"{kind} has not started: {(cluster.directory / f'{kind}.log').read_text()}")
    return port


def fetch_from_address(address: str, port: int, path: str):
    """Sends one request from the loopback `address`. Returns the status, the headers and the body."""
    connection = http.client.HTTPConnection(HOST, port, timeout=10, source_address=(address, 0))
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.headers, response.read()
    finally:
        connection.close()
