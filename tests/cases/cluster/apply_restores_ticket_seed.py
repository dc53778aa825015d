"""Each "apply" copies the start of the ticket key chain to the edges again.

Promise: docs/security.md: a stolen edge key decrypts "recorded TLS 1.2 sessions of at most the last 7 hours" (C16).
Trigger: a client gets a ticket. 30 days later (libfaketime) the edge has rotated its key and is stopped, as a standby
is. The operator runs `init` and distributes. `--control` leaves that step out. A process with the real clock then
starts from the files of the edge's host, and the client presents the ticket.
Expected: the session is not resumed.
"""

import socket
import ssl

from operator_procedure_support import *


def find_violations(deployment: Deployment) -> list[str]:
    def connect_tls(session=None) -> ssl.SSLSocket:
        transport = socket.create_connection((edge.host, edge.base_port), timeout=10)
        return context.wrap_socket(transport, server_hostname=edge.host, session=session)

    deployment.start_cluster()
    edge = deployment.nodes["edge-1"]
    context = ssl.create_default_context(cafile=deployment.directory / "cluster/ca.pem")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with connect_tls() as connection:
        session = connection.session
    with connect_tls(session) as connection:
        require_condition(connection.session_reused, "the edge does not resume a new session")
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    deployment.environment = {"LD_PRELOAD": library, "FAKETIME": "+30d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    deployment.restart_node(edge)
    deployment.stop_node(edge)
    if not IS_CONTROL:
        deployment.apply_changes()
    deployment.environment = {}
    deployment.start_node(edge)
    deployment.require_ready()
    with connect_tls(session) as connection:
        return ["the edge's files of 30 days later decrypt a TLS 1.2 ticket"] * connection.session_reused


run_case(find_violations)
