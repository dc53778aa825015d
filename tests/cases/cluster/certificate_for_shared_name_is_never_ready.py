"""An edge behind a load balancer is never ready, although its viewers accept its certificate.

Trigger: the host list has `certificate=` for video.localhost, the name of a TCP load balancer, and no `public_host`.
Viewers use that name without steering. Needs `openssl`.
Expected: `/readyz` is 200, as in a62ee36. --control adds the edge's address to the certificate.
"""

import socket
import ssl
import subprocess

from support.deployment import Deployment
from support.environment import IS_CONTROL, require_condition, wait_until_blocking
from support.procedures import ThreadedPublisher
from support.runner import run_case


def find_violations(deployment: Deployment) -> list[str]:
    edge, directory = deployment.nodes["edge-1"], deployment.directory
    names = "DNS:video.localhost" + f",IP:{edge.host}" * IS_CONTROL
    command = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=video -keyout video.key -out video.crt -addext subjectAltName={names}"
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    edge.options += f" certificate={directory}/video.crt private_key={directory}/video.key"
    deployment.apply_changes(delay_s=0)
    for name in deployment.nodes:
        deployment.start_node(name)
    require_condition(wait_until_blocking(lambda: deployment.is_ready("shield-1"), 30), "shield-1 is not ready")
    publisher = ThreadedPublisher(deployment)
    require_condition(wait_until_blocking(lambda: len(publisher.parts) > 12, 15), "too few parts were published")
    context = ssl.create_default_context(cafile=directory / "video.crt")
    connection = socket.create_connection((edge.host, edge.base_port), timeout=5)
    connection = context.wrap_socket(connection, server_hostname="video.localhost")
    connection.sendall(b"GET /live/final/master.m3u8 HTTP/1.1\r\nHost: video.localhost\r\n\r\n")
    require_condition(connection.recv(12) == b"HTTP/1.1 200", "the edge does not serve video.localhost")
    is_ready = wait_until_blocking(lambda: deployment.is_ready(edge.name), 3)
    publisher.stop()
    return [f"a verifying client gets 200, but /readyz fails: {deployment.get_status(edge.name)['warnings']}"] * (
        not is_ready
    )


run_case(find_violations, Deployment())
