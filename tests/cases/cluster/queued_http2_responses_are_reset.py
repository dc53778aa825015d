"""The edge resets HTTP/2 responses that it has itself queued, although the client reads all the time.

Promise (ED-12, P2d, P3a): docs/http-server.md, Limits, resets only a reader that takes under 16 KiB per 30 s, or
whose bodies stall. A valid request gets its bytes or a 503, and a reset only once headers have gone.
Trigger: one HTTP/2 connection with large windows, which is read without a pause, requests cached 1.5 MB segments:
  player  5 segments, read at 1 Mbit/s;
  proxy   100 segments, read at 100 Mbit/s, as for 100 rewinding viewers behind one proxy connection.
Expected: each request ends with the whole segment, or with 503 and Retry-After.
With --control, the same client reads the same bytes at the same rate, with 2 open requests at a time.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from protocol_support import (
    DATA,
    END_HEADERS,
    END_STREAM,
    GOAWAY,
    HEADERS,
    IS_CONTROL,
    RST_STREAM,
    SETTINGS,
    Stream,
    encode_frame,
    encode_http2_start,
    encode_request_block,
    log_event,
    require_setup,
    run_case,
)

SEGMENT_COUNT = 10
STATUS_200_INDEX = 0x88


def download_segments(cluster, stream, label: str, request_count: int, bytes_per_s: int) -> list[str]:
    connection = cluster.open_socket(
        "edge-1", cluster.create_tls_context("h2"), receive_buffer_bytes=65536, segment_bytes=1400
    )
    connection.sendall(encode_http2_start())
    unsent_ids, bodies, has_succeeded, violations = list(range(1, 2 * request_count, 2)), {}, {}, []
    reader, start_time, read_bytes, finished_count = connection.makefile("rb"), time.monotonic(), 0, 0

    def describe_progress() -> str:
        return f"after {time.monotonic() - start_time:.1f} s, in which the client read {read_bytes} bytes"

    try:
        while bodies or unsent_ids:
            while unsent_ids and len(bodies) < (2 if IS_CONTROL else request_count):
                stream_id = unsent_ids.pop(0)
                bodies[stream_id] = bytearray()
                block = encode_request_block(f"{stream.track_path}s{stream_id // 2 % SEGMENT_COUNT}.m4s")
                connection.sendall(encode_frame(HEADERS, END_STREAM | END_HEADERS, stream_id, block))
            if len(header := reader.read(9)) < 9:
                raise ConnectionError("end of file")
            kind, flags, stream_id = header[3], header[4], int.from_bytes(header[5:], "big")
            payload = reader.read(int.from_bytes(header[:3], "big"))
            read_bytes += len(header) + len(payload)
            time.sleep(max(0.0, start_time + read_bytes / bytes_per_s - time.monotonic()))
            if kind == SETTINGS and not flags & 1:
                connection.sendall(encode_frame(SETTINGS, 1, 0))
            elif kind == GOAWAY:
                raise ConnectionError(f"GOAWAY {payload.hex()}")
            elif kind == RST_STREAM and stream_id in bodies:
                violations.append(
                    f"{label}: RST_STREAM code={int.from_bytes(payload, 'big')} on stream {stream_id} with "
                    f"has_headers={stream_id in has_succeeded}, body_bytes={len(bodies.pop(stream_id))}, {describe_progress()}"
                )
            elif kind == HEADERS:
                has_succeeded[stream_id] = payload[0] == STATUS_200_INDEX
            elif kind == DATA and stream_id in bodies:
                bodies[stream_id] += payload
            if kind in (DATA, HEADERS) and flags & END_STREAM and stream_id in bodies:
                finished_count += 1
                if (
                    bodies.pop(stream_id) != stream.get_segment_body(stream_id // 2 % SEGMENT_COUNT)
                    and has_succeeded[stream_id]
                ):
                    violations.append(f"{label}: stream {stream_id} has wrong bytes")
    except OSError as error:
        violations.append(
            f"{label}: the connection failed ({error}) with {len(bodies)} open requests, {describe_progress()}"
        )
    log_event(f"{label}: {finished_count} of {request_count} responses ended cleanly, {describe_progress()}")
    return violations


def find_violations(cluster) -> list[str]:
    stream = Stream(cluster, part_bytes=250_000)
    stream.publish_parts(6 * SEGMENT_COUNT)
    stream.wait_until_listed()
    for msn in range(SEGMENT_COUNT):
        require_setup(
            cluster.fetch_from_edge(f"{stream.track_path}s{msn}.m4s")[2] == stream.get_segment_body(msn),
            f"segment {msn} is not served",
        )
    with ThreadPoolExecutor() as executor:
        results = [
            executor.submit(download_segments, cluster, stream, *arguments)
            for arguments in [("player", 5, 125_000), ("proxy", 100, 12_500_000)]
        ]
        violations = [violation for result in results for violation in result.result()]
    log_event(f"slow_reader_disconnects={cluster.sum_metric('edge-1', 'edge_slow_reader_disconnects_total'):.0f}")
    return violations


run_case(find_violations)
