"""The edge resets a client that reads several times the documented minimum rate.

Promise (ED-12): docs/http-server.md, Limits: "Reading a response: 16 KiB per 30 s".
Trigger: HTTP/1.1 clients read a 1.5 MB segment steadily at 1 to 3 KiB/s, which is 2 to 6 times that limit.
Their receive buffers are small, so that TCP acknowledges the bytes as they are read.
Expected: the edge keeps each connection open for the 80 s of the test.
With --control, they read at 12 to 16 KiB/s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import IS_CONTROL, Stream, log_event, run_case

RATES_BYTES_PER_S = [12288, 16384] if IS_CONTROL else [1024, 1536, 2048, 3072]
DURATION_S = 80


def read_slowly(cluster, path: str, bytes_per_s: int) -> list[str]:
    connection = cluster.open_socket("edge-1", receive_buffer_bytes=4096, segment_bytes=1400)
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
    start_time, read_bytes = time.monotonic(), 0
    try:
        while time.monotonic() < start_time + DURATION_S:
            if not (data := connection.recv(512)):
                raise ConnectionError("end of file")
            read_bytes += len(data)
            time.sleep(max(0.0, start_time + read_bytes / bytes_per_s - time.monotonic()))
    except OSError as error:
        return [
            (
                f"a client that reads {30 * bytes_per_s // 1024} KiB per 30 s got '{error}' after "
                f"{time.monotonic() - start_time:.1f} s and {read_bytes} bytes"
            )
        ]
    log_event(f"bytes_per_s={bytes_per_s}: still open after {read_bytes} bytes")
    return []


def find_violations(cluster) -> list[str]:
    stream = Stream(cluster, part_bytes=250_000)
    stream.publish_parts(12)
    stream.wait_until_listed()
    with ThreadPoolExecutor() as executor:
        results = executor.map(lambda rate: read_slowly(cluster, f"{stream.track_path}s0.m4s", rate), RATES_BYTES_PER_S)
        return [violation for result in results for violation in result]


run_case(find_violations)
