"""An HTTP/2 request head that is never finished keeps its connection for 77 s instead of 10 s.

Promise (ED-12): docs/http-server.md, Limits: "Handshake, or a request head once begun: 10 s: Closed".
Trigger: a client sends a HEADERS frame without END_HEADERS, and no CONTINUATION frame.
Expected: the edge closes the connection within 20 s.
With --control, the unfinished head is a truncated HEADERS frame.
"""

import time

from protocol_support import (
    END_HEADERS,
    END_STREAM,
    HEADERS,
    IS_CONTROL,
    encode_frame,
    encode_http2_start,
    encode_request_block,
    log_event,
    run_case,
)

TIMEOUT_S = 20


def find_violations(cluster) -> list[str]:
    block = encode_request_block("/time")
    frame = (
        encode_frame(HEADERS, END_STREAM | END_HEADERS, 1, block)[:-2]
        if IS_CONTROL
        else encode_frame(HEADERS, END_STREAM, 1, block)
    )
    connection, start_time = cluster.open_socket("edge-1", cluster.create_tls_context("h2")), time.monotonic()
    connection.sendall(encode_http2_start() + frame)
    connection.settimeout(TIMEOUT_S)
    try:
        while connection.recv(4096):
            pass
    except TimeoutError:
        return [
            f"the connection is still open {time.monotonic() - start_time:.0f} s after the head began, expected 10 s"
        ]
    except OSError:
        pass
    log_event(f"closed after {time.monotonic() - start_time:.1f} s")
    return []


run_case(find_violations)
