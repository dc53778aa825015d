"""An HTTP/1.0 request for a future segment gets no response for longer than the hold limit.

Promise: no request is held past three target durations plus 0.5 s (docs/promises.md, P3b).
Trigger: an HTTP/1.0 request for the second segment after the open one, while the encoder pauses for 2 s.
With --control the request uses HTTP/1.1.
Expected: a status line, 200 or 503, within 6.5 s.
"""

import asyncio

from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, get_time, log_event
from support.runner import run_case
from support.writers import LiveWriter


async def run_scenario(cluster):
    writer = LiveWriter(cluster, "final", {"v0": 5000})
    await writer.create_stream()
    await writer.send_parts(15)
    await asyncio.sleep(0.5)
    reader, stream = await asyncio.open_connection(HOST, cluster.ports["edge-1"] + 1)
    stream.write(f"GET {writer.get_track_path('v0')}s4.m4s HTTP/1.{int(IS_CONTROL)}\r\nHost: {HOST}\r\n\r\n".encode())
    started_at = get_time()
    await asyncio.sleep(2)
    publisher = asyncio.create_task(writer.send_live_parts())
    status_line = await asyncio.wait_for(reader.readline(), 20)
    wait_s = get_time() - started_at
    assert not publisher.done(), "the publisher failed"
    publisher.cancel()
    log_event(f"{status_line!r} after {wait_s:.2f} s")
    return [f"the status line came after {wait_s:.2f} s"] * (wait_s > 6.5)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
