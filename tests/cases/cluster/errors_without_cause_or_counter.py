"""The edge's 416, 431 and parser-level 400 responses have no cause, and are not counted by reason.

Promise (PB-16): docs/playback-api.md, Errors: "The body is one line of text with the cause.
`livetier_edge_refusals_total` counts errors by reason."
Trigger: a range beyond the end of a part, a non-ASCII path, and a head over 32 KiB.
Expected: each response has a body with one line of text, and raises `livetier_edge_refusals_total`.
With --control, the requests are for an unknown file and with an invalid `_HLS_msn`.
"""

import time

from protocol_support import IS_CONTROL, Stream, log_event, run_case


def find_violations(cluster) -> list[str]:
    stream, violations = Stream(cluster, part_bytes=8000), []
    stream.publish_parts(6)
    stream.wait_until_listed()
    requests = [
        (f"{stream.track_path}p0.m4s", "Range: bytes=9000-\r\n"),
        ("/live/é/master.m3u8", ""),
        ("/time", f"Cookie: {'a' * 33_000}\r\n"),
    ]
    if IS_CONTROL:
        requests = [("/unknown", ""), (f"{stream.track_path}live.m3u8?_HLS_msn=x", "")]
    for path, field in requests:
        earlier_count = cluster.sum_metric("edge-1", "edge_refusals_total")
        connection = cluster.open_socket("edge-1")
        connection.sendall(f"GET {path} HTTP/1.1\r\nHost: a\r\nConnection: close\r\n{field}\r\n".encode())
        head, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
        time.sleep(0.3)
        added_count = cluster.sum_metric("edge-1", "edge_refusals_total") - earlier_count
        description = f"status={head[9:12].decode()}, body={body!r}, added_refusal_count={added_count:.0f}"
        log_event(description)
        if not body.strip() or added_count < 1:
            violations.append(description)
    return violations


run_case(find_violations)
