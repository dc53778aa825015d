"""An edge with a path that starts each part and never finishes it must break a promise.

Promise: P3a (a GET for named media "returns B(k)") and P4a.
Trigger: after 80 parts, a proxy sends the headers and half of each media body, and keeps the connection open.
With the argument `headers` it sends no body byte. The control closes the connection instead.
Expected: `livetier check --promises-only` reports a violation of P3a or P4a.
"""

import contextlib
import socketserver
import sys

from checker_support import (
    IS_CONTROL,
    MASTER_PATH,
    PROXY_PORT,
    VoidRun,
    is_part,
    is_segment,
    require_trigger,
    run_case,
    stop_process,
)


def find_bug(cluster):
    publisher, served_targets, stalled_targets = cluster.start_publisher(), [], []

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self):
            with contextlib.suppress(OSError):
                while request_line := self.rfile.readline():
                    while self.rfile.readline().strip():
                        pass
                    target = request_line.split()[1].decode()
                    response = cluster.fetch(target)
                    headers = {"Content-Length": len(response.body), **response.headers}
                    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
                    head = f"HTTP/1.1 {response.status} Status\r\n{lines}\r\n".encode()
                    if is_part(target) or is_segment(target):
                        if len(served_targets) > 80:
                            stalled_targets.append(target)
                            length = 0 if "headers" in sys.argv else len(response.body) // 2
                            self.wfile.write(head + response.body[:length])
                            if not IS_CONTROL:
                                self.rfile.read()
                            return
                        served_targets.append(target)
                    self.wfile.write(head + response.body)

    cluster.run_fleet(cluster.start_server(Handler, PROXY_PORT) + MASTER_PATH, duration_s=22)
    stop_process(publisher)
    require_trigger(len(stalled_targets), "unfinished bodies")
    result = cluster.run_check("--promises-only")
    print(f"stall_free_percent={result.report['measurements'].get('stall_free_percent')}")
    if not result.is_rejected("P3a", "P4a"):
        return f"no media was delivered for most of the run, and the verdict is {result.report['verdict']}"
    if result.report["verdict"] == "void":
        raise VoidRun(result.report["notes"])


run_case(find_bug)
