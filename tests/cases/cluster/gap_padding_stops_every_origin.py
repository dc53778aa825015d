"""One command pads millions of gaps inside the consensus task, which stops or crashes all three origins.

Promises: P3b and P4a for the other streams, IN-15 (64 tracks), and SE-6 (a publisher affects only its stream).
Trigger: a stream with 64 tracks and window_s=86400 gets 24 hours of history on its first track: 43,200 segments of
one byte, 1.6 MB of valid batches. Then the publisher sends a discontinuity. No node has a fault.
With --memory-limit the segments last 1 s (86,400 of them), and each origin may use 1 GiB (RLIMIT_DATA), which is
3 times the largest peak in docs/origin.md. Origins that exit are restarted 3 times, as the systemd unit does.
Expected: the requests are refused or take effect, and a second stream's acknowledgements stay below 1.5 s.
--control defines 2 tracks in place of 64.
"""

import asyncio
import resource
import sys

from audit_support import Publisher, get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream

HAS_MEMORY_LIMIT = "--memory-limit" in sys.argv
SEGMENT_DURATION_S = 1 if HAS_MEMORY_LIMIT else 2


def limit_memory(cluster, name: str) -> None:
    if HAS_MEMORY_LIMIT:
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_DATA, (1 << 30, 1 << 30))
        resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_CORE, (0, 0))


async def run_scenario(cluster) -> None:
    for name in cluster.origins:
        limit_memory(cluster, name)
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    tracks = [f"v{index}" for index in range(2 if IS_CONTROL else 64)]
    archive = await Stream(cluster, "archive", tracks, window_s=86_400, part_target_s=SEGMENT_DURATION_S).create()
    segment_count = 86_400 // SEGMENT_DURATION_S
    for first_msn in range(0, segment_count, 256):
        msns = range(first_msn, min(first_msn + 256, segment_count))
        body = b"".join(f"{msn}/0?duration_us={SEGMENT_DURATION_S}000000&last=1 1\nx".encode() for msn in msns)
        if not (response := await archive.send_request("POST", "/tracks/v0/parts", body, timeout_s=2)).is_success:
            log_event(f"batch at msn {first_msn}: {response.describe()}")
            break
    response = await archive.send_request("POST", "/discontinuity", timeout_s=1)
    log_event(f"discontinuity: {response.describe()}")
    restart_counts, deadline = dict.fromkeys(cluster.origins, 0), get_time() + (60 if HAS_MEMORY_LIMIT else 15)
    while get_time() < deadline:
        for name in cluster.origins:
            if name in cluster.processes and (status := cluster.processes[name].poll()) is not None:
                cluster.add_violation(
                    "crash", f"{name} exited with status {status} after {restart_counts[name]} restarts"
                )
                del cluster.processes[name]
                if restart_counts[name] < 3:
                    restart_counts[name] += 1
                    cluster.start_node(name)
                    limit_memory(cluster, name)
        await asyncio.sleep(0.2)
    delay_s = publisher.get_max_acknowledgement_delay_s()
    log_event(f"slowest acknowledgement of the other stream: {delay_s:.2f} s; restarts {restart_counts}")
    if delay_s > 1.5:
        cluster.add_violation("stall", f"a part of the other stream waited {delay_s:.2f} s for its acknowledgement")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
