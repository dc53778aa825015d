"""Three consecutive losses of a packet must not outlast a player's buffer of 1 s.

Promise: P3b and D3, behind a router whose short queue drops a part of each publication.
Trigger: none. The script reads the retransmission timeout of a viewer's socket, which doubles after each loss.
Expected: three timeouts take under 1 s. Linux before 6.15 has no option for that, and the run is then void.
"""

import os
import re
import socket
import subprocess

from support.deployment import Deployment
from support.environment import HOST, VoidRun
from support.runner import run_case

TCP_RTO_MIN_US = 45


def find_bug(deployment):
    deployment.start_cluster()
    port = deployment.nodes["edge-1"].base_port + 1
    with socket.create_connection((HOST, port)) as client:
        try:
            client.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MIN_US)
        except OSError as error:
            raise VoidRun(f"Linux {os.uname().release} lacks TCP_RTO_MIN_US") from error
        command = ["ss", "-tinH", f"sport = :{port} and dport = :{client.getsockname()[1]}"]
        timeout_ms = float(re.search(r"rto:([\d.]+)", subprocess.check_output(command, text=True))[1])
    return f"three losses take {7 * timeout_ms:.0f} ms" if 7 * timeout_ms >= 1000 else None


run_case(find_bug, Deployment())
