"""An edge's files must not decrypt a TLS 1.2 ticket long after its lifetime of 6 hours.

Promise: forward secrecy of the ECDHE suites. A TLS 1.2 ticket is sent in cleartext, and contains the master secret.
Trigger: a client gets a ticket. The edge then runs with its clock 30 days ahead (libfaketime), so it can rotate its
key. Finally it starts from the resulting files with the real clock, and the client presents the ticket.
Expected: the session is not resumed, because the key was replaced or no TLS 1.2 ticket was issued under it.
"""

import socket
import ssl
import subprocess
import time

from protocol_support import BINARY, HOST, require_setup, run_case, send_request, wait_until


def restart_edge(cluster, *variables):
    cluster.processes["edge-1"].kill()
    cluster.processes["edge-1"].wait()
    cluster.start_process(
        "edge-1", ["env", *variables, BINARY, "node", "--config", "livetier.toml", "--name", "edge-1"]
    )
    is_ready = wait_until(lambda: send_request(cluster.get_port("edge-1", "admin"), "/readyz")[0] == 200, 20)
    require_setup(is_ready, f"edge-1 is not ready with variables={variables}")


def find_violations(cluster):
    context = cluster.create_tls_context("http/1.1")
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with cluster.open_socket("edge-1", context) as connection:
        session = connection.session
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    restart_edge(cluster, f"LD_PRELOAD={library}", "FAKETIME=+30d", "FAKETIME_DONT_FAKE_MONOTONIC=1")
    time.sleep(5)
    restart_edge(cluster)
    transport = socket.create_connection((HOST, cluster.get_port("edge-1", "https")), timeout=10)
    with context.wrap_socket(transport, server_hostname=HOST, session=session) as connection:
        return ["the edge's files of 30 days later decrypt a TLS 1.2 ticket"] if connection.session_reused else []


run_case(find_violations)
