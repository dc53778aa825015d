"""A client that shuts down its sending side after a complete request gets no response, or a truncated one.

Promise (ED-10, P2d, P3a): a valid request gets its bytes or a 503. RFC 9112, section 9.6: a half-closed connection
does not imply that the client is no longer interested in a response.
Trigger: the client sends one HTTP/1.1 request with `Connection: close`, calls shutdown(SHUT_WR), and reads to the end.
Expected: the multivariant playlist, the media playlist and a cached segment each arrive whole.
With --control, the client does not call shutdown.
"""

import re
import socket

from protocol_support import IS_CONTROL, Stream, log_event, run_case


def find_violations(cluster) -> list[str]:
    stream, violations = Stream(cluster, part_bytes=250_000), []
    stream.publish_parts(12)
    stream.wait_until_listed()
    for path in ["/live/final/master.m3u8", f"{stream.track_path}live.m3u8", f"{stream.track_path}s1.m4s"]:
        cluster.fetch_from_edge(path)
        connection = cluster.open_socket("edge-1", receive_buffer_bytes=65536, segment_bytes=1400)
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n".encode())
        if not IS_CONTROL:
            connection.shutdown(socket.SHUT_WR)
        head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
        match = re.search(rb"content-length: (\d+)", head)
        description = (
            f"{path}: status_line={head[:15]!r}, {len(body)} of {int(match[1]) if match else 'unknown'} body bytes"
        )
        log_event(description)
        if not match or len(body) != int(match[1]):
            violations.append(description)
    return violations


run_case(find_violations)
