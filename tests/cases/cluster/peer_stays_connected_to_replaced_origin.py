"""The hung machine of a replaced origin resumes while the new configuration is being distributed.

Usage: peer_stays_connected_to_replaced_origin.py [late-start] [--control]
Promise: OP-13 ("Running nodes reload the address"), P4a and P1c.
Trigger: origin-2 hangs, so the operator cannot stop it, and `replace-origin` moves it. It resumes 1 s before the
distribution reaches origin-1, which connects to it and keeps those connections after its reload. Later origin-3 pauses
for 8 s, origin-1 crashes, the old process is stopped, and origin-3 resumes. No disk of the cluster is lost.
`--control` resumes the old process after the distribution. `late-start` starts the new origin-2 only after the whole
distribution, and injects no further fault.
Expected: every acknowledged position keeps its bytes. With `late-start`, the new origin-2 becomes ready.
"""

import signal
import sys
import time

from operator_support import (
    CONFIG_ARGUMENTS,
    IS_CONTROL,
    Deployment,
    Publisher,
    log_event,
    require_condition,
    run_case,
    wait_until,
)

PARTS_PER_SEGMENT = 6
IS_LATE_START = "late-start" in sys.argv


def find_violations(deployment: Deployment) -> list[str]:
    deployment.start_cluster()
    publisher = Publisher(deployment)
    time.sleep(1)
    previous, replacement = deployment.nodes["origin-2"], deployment.allocate_node("origin-2")
    deployment.get_process(previous).send_signal(signal.SIGSTOP)
    time.sleep(5)
    deployment.run_command(
        "replace-origin", "origin-2", replacement.host, f"base_port={replacement.base_port}", *CONFIG_ARGUMENTS
    )
    deployment.nodes["origin-2"] = replacement
    deployment.distribute_files(excluded_name=None if IS_CONTROL else "origin-1")
    time.sleep(4)
    if not IS_LATE_START:
        deployment.start_node(replacement)
        deployment.require_ready()
    deployment.get_process(previous).send_signal(signal.SIGCONT)
    time.sleep(1)
    deployment.distribute_files()
    time.sleep(4)
    if IS_LATE_START:
        deployment.start_node(replacement)
        return ["the new origin-2 is not ready after 20 s"] * (
            not wait_until(lambda: deployment.is_ready(replacement), 20)
        )
    status = deployment.run_command("status", "--check", *CONFIG_ARGUMENTS, is_checked=False)
    log_event(f"every host has the new configuration; status --check exits with {status.returncode}")
    log_event(f"the old origin-2 reports {deployment.get_status(previous).get('replication')}")

    paused_process = deployment.get_process(deployment.nodes["origin-3"])
    paused_process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    publisher.stop()
    deployment.stop_node(deployment.nodes["origin-1"])
    deployment.stop_node(previous)
    paused_process.send_signal(signal.SIGCONT)
    acknowledged_count = len(publisher.parts)
    require_condition(
        wait_until(lambda: deployment.get_live_position("final"), 120),
        "origin-2 and origin-3 have no leader after 120 s",
    )
    msn, part = deployment.get_live_position("final")
    committed_count = msn * PARTS_PER_SEGMENT + part
    log_event(f"{acknowledged_count} parts were acknowledged, and the origins have {committed_count}")
    if committed_count >= acknowledged_count:
        return []
    query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == PARTS_PER_SEGMENT - 1)}"
    response = deployment.send_cleartext(
        "origin-3",
        f"/v1/streams/final/tracks/v0/parts/{msn}/{part}?{query}",
        method="PUT",
        body=b"other bytes",
        token=publisher.token,
    )
    is_reused = response.headers.get("location") in publisher.parts
    return [
        (
            f"{acknowledged_count - committed_count} of {acknowledged_count} acknowledged parts are lost; other bytes at the "
            f"acknowledged position {msn}/{part} get {response.status}, and its URI is reused: {is_reused}"
        )
    ]


run_case(find_violations)
