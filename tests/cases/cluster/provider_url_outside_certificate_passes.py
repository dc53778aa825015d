"""Steering sends viewers to a host that the edge's certificate does not name, and the edge is reported as healthy.

Promise: OP-8, and docs/deployment.md (a node without a usable certificate is not ready, and steering avoids it).
Trigger: `edge.provider_urls` names provider-a.localhost. The certificate names only the edge's own address.
Expected: a client accepts the certificate for the steered host, or `status` reports the certificate.
--control leaves `provider_urls` out.
"""

import socket
import ssl

from operator_support import *


def find_violations(deployment: Deployment) -> list[str]:
    edge = deployment.nodes["edge-1"]
    host = edge.host if IS_CONTROL else "provider-a.localhost"
    url = f"https://{host}:{edge.base_port}"
    deployment.start_cluster("" if IS_CONTROL else f'provider_urls = {{ a = "{url}" }}')
    publisher = Publisher(deployment)
    require_condition(wait_until(lambda: len(publisher.parts) > 8, 10), "too few parts were published")
    context = ssl.create_default_context(cafile=deployment.directory / "cluster/ca.pem")
    other_edge = deployment.nodes["edge-2"]
    connection = http.client.HTTPSConnection(other_edge.host, other_edge.base_port, context=context, timeout=5)
    connection.request("GET", "/live/final/master.m3u8?steering=true")
    is_steered = url.encode() in connection.getresponse().read()
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    publisher.stop()
    log_event(f"is_steered={is_steered} exit_code={status.returncode}")
    try:
        context.wrap_socket(socket.create_connection((edge.host, edge.base_port)), server_hostname=host).close()
    except ssl.SSLCertVerificationError as error:
        if is_steered and status.returncode == 0 and "certificate" not in status.stdout:
            return [f"steering names {url} and status reports nothing, but: {error.verify_message}"]
    return []


run_case(find_violations, edge_count=2)
