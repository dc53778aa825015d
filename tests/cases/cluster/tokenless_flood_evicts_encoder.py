"""Connections without a token displace a connected encoder from an origin's `https` listener, and never time out.

Promise (SE-10, SE-9): docs/security.md, Limits: "A flood without a token therefore displaces only itself, and never
a connected encoder", and a connection that is idle for 120 s "is closed within 3 more seconds".
Trigger: each HTTP/1.1 connection without a token pipelines requests that have a chunked body of one byte, and reads
no response. 2,200 such connections go to origin-1, between two uploads of an encoder. One goes to origin-2.
Expected: the encoder's second upload succeeds on its connection, and origin-2 closes its connection within 128 s.
With --control, the requests have no body. With --skip-idle, the script omits the wait of 128 s.
Needs an open-file limit of 4,096, and 1.5 GB for socket buffers.
"""

import http.client
import resource
import sys
import time
from pathlib import Path

from protocol_support import HOST, IS_CONTROL, Stream, log_event, require_setup, run_case, wait_until

CONNECTION_COUNT = 2200
IDLE_LIMIT_S = 128
# The 404 response repeats the path, so that a few responses fill the origin's send buffer.
REQUEST_START = f"PUT /{'a' * 8000} HTTP/1.1\r\nHost: a\r\n".encode()
REQUEST = REQUEST_START + (b"\r\n" if IS_CONTROL else b"Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n")
PIPELINED_REQUEST_COUNT = 52


def open_unread_connection(cluster, tls_context, origin: str):
    connection = cluster.open_socket(origin, tls_context, receive_buffer_bytes=2048, segment_bytes=536)
    connection.sendall(REQUEST * PIPELINED_REQUEST_COUNT)
    return connection


def is_open_at_server(server_port: int, client_port: int) -> bool:
    return f":{server_port:04X} 0100007F:{client_port:04X} 01 " in Path("/proc/net/tcp").read_text()


def find_violations(cluster) -> list[str]:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    require_setup(hard_limit >= 4096, f"the open-file limit is {hard_limit}, expected at least 4096")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    Stream(cluster, part_bytes=1000)
    tls_context, violations, connections = cluster.create_tls_context("http/1.1"), [], []
    idle_connection, idle_start_time = open_unread_connection(cluster, tls_context, "origin-2"), time.monotonic()
    encoder = http.client.HTTPSConnection(HOST, cluster.get_port("origin-1", "https"), timeout=10, context=tls_context)

    def upload_part(part: int) -> int:
        path = f"/v1/streams/final/tracks/v0/parts/0/{part}?duration_us=333333&independent=1"
        encoder.request("PUT", path, bytes(1000), {"Authorization": f"Bearer {cluster.ingest_token}"})
        response = encoder.getresponse()
        response.read()
        return response.status

    require_setup(upload_part(0) == 201, "the encoder's first upload failed")
    flood_start_time = time.monotonic()
    for index in range(CONNECTION_COUNT):
        try:
            connections.append(open_unread_connection(cluster, tls_context, "origin-1"))
        except OSError:
            pass
        # Near the limit, each connection is served before the next one arrives.
        time.sleep(0.02 if index > 2030 else 0)
    flood_duration_s = time.monotonic() - flood_start_time
    require_setup(flood_duration_s < 100, f"the flood took {flood_duration_s:.0f} s, expected under 100 s")
    try:
        log_event(
            f"second upload after {len(connections)} connections in {flood_duration_s:.1f} s: status={upload_part(1)}"
        )
    except (OSError, http.client.HTTPException) as error:
        violations.append(
            f"the encoder's connection was closed during {len(connections)} connections in {flood_duration_s:.1f} s: {error!r}"
        )
    for connection in connections:
        connection.close()
    if "--skip-idle" not in sys.argv:
        ports = cluster.get_port("origin-2", "https"), idle_connection.getsockname()[1]
        if wait_until(
            lambda: not is_open_at_server(*ports), idle_start_time + IDLE_LIMIT_S - time.monotonic(), interval_s=1
        ):
            log_event(f"origin-2 closed the idle connection after {time.monotonic() - idle_start_time:.0f} s")
        else:
            violations.append(f"a connection without a token is still open after {IDLE_LIMIT_S} s without traffic")
    return violations


run_case(find_violations)
