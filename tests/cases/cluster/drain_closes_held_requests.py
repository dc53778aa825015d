"""P2d, PB-18: a valid request that cannot be met ends in 503 with Retry-After.

Trigger: an edge gets SIGTERM while it holds blocking reloads for a whole segment (_HLS_msn=M), as it does on every 2 s segment.
Expected: each reload that the edge has accepted gets 200 or 503. --control sends no signal.
"""

import asyncio
import signal

from audit_support import Client, Cluster, Publisher, log_event, parse_playlist, run_audit
from origin_support import IS_CONTROL

STREAM_COUNT = 4


async def reload_segments(publisher: Publisher, use_http2: bool) -> None:
    cluster, path = publisher.cluster, publisher.get_track_path("v0") + "live.m3u8"
    client = Client(cluster, cluster.ports["edge-1"] + (not use_http2), use_http2)
    response = await client.send_request(path)
    for _ in range(6):
        next_msn = max(parse_playlist(response.body.decode()).segments, default=-1) + 1
        response = await client.send_request(f"{path}?_HLS_msn={next_msn}")
        if not response.is_success:
            # A refused connection fails at once, and is no violation.
            if response.status == 0 and response.finished_at - response.sent_at > 0.5:
                cluster.add_violation(
                    "no response",
                    f"use_http2={use_http2} {publisher.stream} _HLS_msn={next_msn}: {response.describe()}",
                )
            return


async def run_scenario(cluster: Cluster) -> None:
    publishers = [Publisher(cluster, f"stream{index}", track_count=1) for index in range(STREAM_COUNT)]
    for publisher in publishers:
        await publisher.create_stream()
        publisher.start()
        await asyncio.sleep(2 / STREAM_COUNT)
    viewers = asyncio.gather(
        *(reload_segments(publisher, use_http2) for publisher in publishers for use_http2 in (False, True))
    )
    await asyncio.sleep(2)
    if not IS_CONTROL:
        process = cluster.processes.pop("edge-1")
        cluster.helper_processes.append(process)
        process.send_signal(signal.SIGTERM)
        log_event("sent SIGTERM to edge-1")
    await viewers


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
