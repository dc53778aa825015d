"""`audit` must fail when the window is not playable. Usage: slow_audit_read_passes.py [init] [--control]

Promise: P4a ("Retries are allowed for 3 s"), P1a ("Initialization sections count") and FL-7.
Trigger: a TLS proxy before the edge holds one part for 20 s. With `init`, it answers 404 for every initialization
section instead, so that no part can be decoded. The control answers 404 for one part.
Expected: `audit` exits with 1.
"""

import contextlib
import socketserver
import ssl
import subprocess
import sys
import time

from checker_support import (
    BINARY,
    IS_CONTROL,
    PROXY_PORT,
    Cluster,
    Response,
    SetupError,
    is_part,
    run_case,
    stop_process,
)

HOLD_DURATION_S = 20


def find_bug(cluster: Cluster) -> str | None:
    stop_process(cluster.start_publisher(prefill_s=4))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.state_directory / "secrets/edge-1.https.pem")

    def handle_request(target: str) -> Response:
        is_selected_part = is_part(target) and target.endswith("/v0/p3.m4s")
        if IS_CONTROL:
            return Response(404) if is_selected_part else cluster.fetch(target)
        if "init" in sys.argv:
            return Response(404) if target.endswith(".mp4") else cluster.fetch(target)
        time.sleep(HOLD_DURATION_S * is_selected_part)
        return cluster.fetch(target)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), context.wrap_socket(self.request, server_side=True) as connection:
                reader = connection.makefile("rb")
                while request_line := reader.readline():
                    while reader.readline().strip():
                        pass
                    response = handle_request(request_line.split()[1].decode())
                    head = f"HTTP/1.1 {response.status} Status\r\nContent-Length: {len(response.body)}\r\n\r\n"
                    connection.sendall(head.encode() + response.body)

    proxy_address = cluster.start_server(Handler, PROXY_PORT).removeprefix("http://")
    config_path = cluster.state_directory / "proxy.toml"
    config_text = (cluster.state_directory / "livetier.toml").read_text()
    config_path.write_text(config_text.replace(cluster.nodes["edge-1"]["url"].removeprefix("https://"), proxy_address))
    start_time = time.monotonic()
    audit = subprocess.run(
        [BINARY, "audit", cluster.run_directory, "--config", config_path],
        capture_output=True,
        text=True,
        timeout=90,
        check=False,
    )
    summary = f"audit exits with {audit.returncode} after {time.monotonic() - start_time:.0f} s: {audit.stdout.strip()}"
    print(summary)
    if audit.returncode == 2:
        raise SetupError(audit.stderr)
    return summary if audit.returncode == 0 else None


run_case(find_bug)
