"""Three consecutive losses of a packet must not outlast a player's buffer of 1 s.

Promise: P3b and D3, behind a router whose short queue drops a part of each publication.
Trigger: none. The script reads the retransmission timeout of a viewer's socket, which doubles after each loss.
Expected: three timeouts take under 1 s. Linux before 6.15 has no option for that, and the run is then void.
"""

import os
import re
import socket
import subprocess

from checker_support import HOST, VoidRun, run_case

TCP_RTO_MIN_US = 45


def find_bug(cluster):
    with socket.create_connection((HOST, cluster.edge_port)) as client:
        try:
            client.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)
        except OSError as error:
            raise VoidRun(f"Linux {os.uname().release} lacks TCP_RTO_MIN_US") from error
        command = ["ss", "-tinH", f"sport = :{cluster.edge_port} and dport = :{client.getsockname()[1]}"]
        timeout_ms = float(re.search(r"rto:([\d.]+)", subprocess.check_output(command, text=True))[1])
    return f"three losses take {7 * timeout_ms:.0f} ms" if 7 * timeout_ms >= 1000 else None


run_case(find_bug)
