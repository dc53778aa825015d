"""A few megabytes of requests without a token make an edge allocate gigabytes, with no limit over all connections.

Promise (RL-1, ED-12): docs/http-server.md: a slow reader's data "waits as references"; docs/relay.md bounds the memory
of parts, slow readers included, at 1,408 MiB with the default `cache_mib`.
Trigger: 400 HTTP/2 connections set a stream window of 0, and each sends 512 requests for `steering.json`, which is
rendered for each request and repeats its `hosts` parameter. HPACK compresses a connection's requests to 11 kB.
Expected: the edge's resident memory grows by less than 1,408 MiB. It may refuse requests or close connections.
With --control, the clients send the same requests with an open window, and read the responses.
Needs 3 GB of free memory.
"""

import re
import time
from pathlib import Path

from protocol_support import (
    DATA,
    END_HEADERS,
    END_STREAM,
    HEADERS,
    IS_CONTROL,
    RST_STREAM,
    Stream,
    encode_frame,
    encode_http2_start,
    log_event,
    run_case,
)

CONNECTION_COUNT = 400
STREAM_COUNT = 512
MAX_GROWTH_MIB = 1408
PATH = b"/live/final/steering.json?viewer=0000000000000001&active=a&hosts=a." + b'"' * 3900


def encode_requests() -> bytes:
    """The first header block adds `PATH` to the dynamic table, and the others refer to that entry."""
    extra_length = len(PATH) - 127
    first_block = b"\x82\x86\x44\x7f" + bytes([0x80 | extra_length & 0x7F, extra_length >> 7]) + PATH + b"\x01\x01a"
    blocks = [first_block] + [b"\x82\x86\xbe\x01\x01a"] * (STREAM_COUNT - 1)
    return b"".join(
        encode_frame(HEADERS, END_STREAM | END_HEADERS, 2 * index + 1, block) for index, block in enumerate(blocks)
    )


def read_responses(connection) -> None:
    """Reads until each stream has a reset, or its last frame (--control), or its headers."""
    reader, finished_count = connection.makefile("rb"), 0
    while finished_count < STREAM_COUNT and len(header := reader.read(9)) == 9:
        reader.read(int.from_bytes(header[:3], "big"))
        is_last_frame = header[3] in (DATA, HEADERS) and header[4] & END_STREAM
        finished_count += header[3] == RST_STREAM or (is_last_frame if IS_CONTROL else header[3] == HEADERS)


def find_violations(cluster) -> list[str]:
    stream = Stream(cluster, part_bytes=1000)
    stream.publish_parts(6)
    stream.wait_until_listed()
    edge = cluster.processes["edge-1"]

    def read_peak_memory_mib() -> int:
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{edge.pid}/status").read_text())[1]) // 1024

    initial_mib, connections = read_peak_memory_mib(), []
    request_bytes = encode_http2_start(window_bytes=65535 if IS_CONTROL else 0) + encode_requests()
    for _ in range(CONNECTION_COUNT):
        try:
            connections.append(cluster.open_socket("edge-1"))
            connections[-1].sendall(request_bytes)
            read_responses(connections[-1])
        except OSError:
            pass
    time.sleep(1)
    if edge.poll() is not None:
        return [f"the edge exited with status {edge.returncode}"]
    growth_mib = read_peak_memory_mib() - initial_mib
    description = f"{CONNECTION_COUNT * len(request_bytes)} request bytes on {CONNECTION_COUNT} connections raised the resident memory by {growth_mib} MiB"
    log_event(description)
    return [description] if growth_mib >= MAX_GROWTH_MIB else []


run_case(find_violations)
