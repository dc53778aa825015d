"""A held HTTP/1.0 request for a growing segment is closed without any response when the hold ends.

Promise (PB-18, P2d, ED-11): a hold ends in 503 with Retry-After after 3 target durations, and a reset is allowed
only once headers have gone. HTTP/1.0, which is the default of nginx's proxy_pass, gets no headers until the segment is complete.
Trigger: the encoder stops in the middle of a segment, and an HTTP/1.0 client requests that segment.
Expected: 503 with Retry-After.
With --control, the client requests the next segment, which has no part yet.
"""

import time

from protocol_support import IS_CONTROL, Stream, log_event, run_case


def find_violations(cluster) -> list[str]:
    stream = Stream(cluster, part_bytes=8000)
    stream.publish_parts(15)
    stream.wait_until_listed()
    connection, start_time = cluster.open_socket("edge-1"), time.monotonic()
    connection.sendall(f"GET {stream.track_path}s{3 if IS_CONTROL else 2}.m4s HTTP/1.0\r\nHost: a\r\n\r\n".encode())
    try:
        response = connection.makefile("rb").read()
    except OSError as error:
        return [f"the request ended with '{error}', expected 503"]
    log_event(
        f"response={response[:40]!r} after {time.monotonic() - start_time:.1f} s, "
        f"refusal_count={cluster.sum_metric('edge-1', 'edge_refusals_total'):.0f}"
    )
    if not (response[9:12] == b"503" and b"retry-after" in response.lower()):
        return [f"the edge closed the connection after {len(response)} bytes, expected 503 with Retry-After"]
    return []


run_case(find_violations)
