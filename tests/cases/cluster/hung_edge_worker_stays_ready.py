"""An edge whose playback thread hangs must not report that it is ready.

Promise: /readyz is 200 only while the node can serve (docs/operations.md).
Trigger: ptrace stops `http-0`, the only playback thread of an edge. The other threads continue.
Expected: within 20 s, /readyz fails, the process exits, or playback requests are answered again.
"""

import ctypes
import os
import signal
from pathlib import Path

from protocol_support import require_setup, run_case, send_request, wait_until

PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_ALL_THREADS = 0x4206, 0x4207, 0x40000000


def find_violations(cluster):
    def is_serving():
        return send_request(cluster.get_port("edge-1", "http"), "/", timeout_s=1)[0] == 200

    def is_ready():
        return send_request(cluster.get_port("edge-1", "admin"), "/readyz")[0] == 200

    require_setup(wait_until(is_serving, 5), "the edge does not serve its player page")
    libc, pid = ctypes.CDLL(None, use_errno=True), cluster.processes["edge-1"].pid
    paths = Path(f"/proc/{pid}/task").glob("*/comm")
    thread_id = next(int(path.parent.name) for path in paths if path.read_text() == "http-0\n")
    require_setup(libc.ptrace(PTRACE_SEIZE, thread_id, None, None) == 0, f"ptrace: errno={ctypes.get_errno()}")
    try:
        libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        require_setup(not is_serving(), "the edge serves without http-0")
        is_detected = wait_until(lambda: not is_ready() or is_serving(), 20)
    finally:
        # The process cannot be reaped before its traced thread is.
        os.kill(pid, signal.SIGKILL)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
    return [] if is_detected else ["the edge answered no playback request for 20 s, and /readyz stayed 200"]


run_case(find_violations)
