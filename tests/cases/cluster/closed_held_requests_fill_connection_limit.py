"""HTTP/1.1 clients that have closed their socket keep their connection slots while their requests are held.

Promise: P2d and P3a (a valid request gets its bytes or a 503); docs/http-server.md limits only open connections.
Trigger: the edge has an open-file limit of 1,024, so 768 connections. One client sends 1,500 blocking reloads in
3 s, each on a new connection, and closes each at once. It never has more than one socket. The encoder is silent.
Expected: another viewer's requests for a cached part all succeed. With --control, the client closes with a reset.
"""

import resource
import socket
import struct
import time

from protocol_support import IS_CONTROL, Stream, log_event, run_case

REQUEST_COUNT = 1500


def find_violations(cluster) -> list[str]:
    stream = Stream(cluster, part_bytes=1000)
    stream.publish_parts(12)
    stream.wait_until_listed()
    request = f"GET {stream.track_path}live.m3u8?_HLS_msn=2&_HLS_part=0 HTTP/1.1\r\nHost: a\r\n\r\n".encode()
    statuses, start_time = [], time.monotonic()
    for index in range(REQUEST_COUNT):
        with cluster.open_socket("edge-1") as connection:
            if IS_CONTROL:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.sendall(request)
            time.sleep(max(0.0, start_time + index / 500 - time.monotonic()))
        if index % 50 == 0:
            statuses.append(cluster.fetch_from_edge(f"{stream.track_path}p11.m4s")[0])
    description = f"{statuses.count(0)} of {len(statuses)} requests of another viewer were closed without a response"
    log_event(f"{description}; statuses={set(statuses)}")
    return [description] * (0 in statuses)


resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
run_case(find_violations)
