"""K2: a void run must still fail wrong statuses.

Promise: FL-4 ("a void run still fails wrong bytes, numbers and statuses").
Trigger: the fleet is paused for 50 ms in every 500 ms. (1) An HTTP/2 proxy resets every 25th stream with INTERNAL_ERROR
before any response header, which breaks P2d. (2) A tap's record says that a shield answered a fetch of an acknowledged
part with 404, and another with 503 but no Retry-After, which break P5b. The control has neither.
Expected: P2d and P5b have the status "failed", not "void".
"""

import contextlib
import gzip
import json
import re
import socket
import socketserver
import threading
import time

from checker_support import (
    HOST,
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    find_false_violation,
    require_trigger,
    run_case,
    stop_process,
)

PREFACE_LENGTH, FRAME_HEADER_LENGTH, HEADERS_FRAME, RST_STREAM_FRAME, INTERNAL_ERROR = 24, 9, 1, 3, 2


def read_frames(file):
    while len(header := file.read(FRAME_HEADER_LENGTH)) == FRAME_HEADER_LENGTH:
        yield header + file.read(int.from_bytes(header[:3], "big"))


def start_resetting_proxy(cluster, reset_streams):
    class Handler(socketserver.StreamRequestHandler):
        def send_frame(self, frame):
            with self.lock:
                self.request.sendall(frame)

        def forward_responses(self, upstream):
            with contextlib.suppress(OSError, ValueError):
                for frame in read_frames(upstream.makefile("rb")):
                    self.send_frame(frame)

        def handle(self):
            self.lock = threading.Lock()
            with contextlib.suppress(OSError), socket.create_connection((HOST, cluster.edge_port)) as upstream:
                for endpoint in (upstream, self.request):
                    endpoint.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                upstream.sendall(self.rfile.read(PREFACE_LENGTH))
                threading.Thread(target=self.forward_responses, args=(upstream,), daemon=True).start()
                for frame in read_frames(self.rfile):
                    if not IS_CONTROL and frame[3] == HEADERS_FRAME and int.from_bytes(frame[5:9], "big") % 50 == 49:
                        reset_streams.append(frame[5:9])
                        self.send_frame(
                            bytes([0, 0, 4, RST_STREAM_FRAME, 0]) + frame[5:9] + INTERNAL_ERROR.to_bytes(4, "big")
                        )
                    upstream.sendall(frame)

    return cluster.start_server(Handler, PROXY_PORT)


def write_tap_record(cluster, time_us):
    epoch = re.search(r"^(\w+)/v0/", cluster.fetch(MASTER_PATH).body.decode(), re.MULTILINE)[1]
    transfers = [
        {
            "client": "edge-1",
            "server": "shield-1",
            "part": {"epoch": epoch, "track": 0, "index": index},
            "priority": "rewind",
            "connection_us": time_us,
            "arrival_us": time_us,
            "status": status,
            "has_retry_after": False,
            "first_byte_us": None,
            "end_us": time_us + 1000,
            "byte_count": 0,
            "longest_pause_us": 0,
            "outcome": "complete",
        }
        for index, status in enumerate((404, 503))
    ]
    lines = ['{"version":1}', *(json.dumps({"transfer": transfer}) for transfer in transfers), ""]
    (cluster.run_directory / "tap.observations.gz").write_bytes(gzip.compress("\n".join(lines).encode()))


def find_bug(cluster):
    publisher, reset_streams, start_time = cluster.start_publisher(), [], time.time()
    cluster.run_void_fleet(start_resetting_proxy(cluster, reset_streams) + MASTER_PATH, "--http2")
    stop_process(publisher)
    require_trigger(len(reset_streams), "streams that were reset before their headers")
    if not IS_CONTROL:
        write_tap_record(cluster, int((start_time + 6) * 1e6))
    result = cluster.run_check()
    if IS_CONTROL:
        return find_false_violation(result)
    statuses = {predicate: result.get_promise(predicate)["status"] for predicate in ("P2d", "P5b")}
    if set(statuses.values()) != {"failed"}:
        return f"wrong statuses give {statuses}, and the verdict {result.report['verdict']}"


run_case(find_bug)
