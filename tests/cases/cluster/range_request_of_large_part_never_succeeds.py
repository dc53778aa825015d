"""A request with `Range` for an old segment with a large part gets 503 at every retry, although it works without `Range`.

Promise: an acknowledged part is fetchable for the whole window, within 3 s of retries, named media starts within 1 s,
and ffmpeg copies a finished clip; it sends `Range: bytes=0-` with every request.
Trigger: no fault. A finished stream of 8 Mbit/s has segments of 6 s in one part each. The only viewer reads old segments
through a cold edge whose link to the shields has 30 Mbit/s, and sends `Range: bytes=0-`.
Expected: each segment arrives whole, with 200 or 206, within 6 attempts that obey `Retry-After`.
With --control, the requests have no `Range`.
"""

import asyncio
import random

from support.environment import IS_CONTROL, log_event
from support.link_proxy import create_limited_edge_cluster
from support.runner import run_case
from support.viewer import check_media
from support.writers import SegmentWriter

SEGMENT_COUNT = 3
PART_BYTES = 6_000_000
ATTEMPT_COUNT = 6
HEADERS = {} if IS_CONTROL else {"Range": "bytes=0-"}


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(
        cluster, "final", ["v0"], target_duration_s=6, part_target_s=6, segment_duration_us=6_000_000
    )
    await writer.create_stream()
    bodies = [random.randbytes(PART_BYTES) for _ in range(SEGMENT_COUNT)]
    for msn, body in enumerate(bodies):
        await writer.put_part("v0", msn, 0, 1, body)
    await writer.put_segments("v0", range(SEGMENT_COUNT, SEGMENT_COUNT + 20), 1)
    await writer.send_checked("POST", "/end")
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    assert (await writer.fetch_playlist("v0")).segments[0].msn == 0
    for msn, body in enumerate(bodies):
        path = f"{writer.get_track_path('v0')}s{msn}.m4s"
        for _ in range(ATTEMPT_COUNT):
            response = await cluster.fetch_from_edge("edge-1", path, headers=HEADERS)
            log_event(f"s{msn}.m4s: {response.describe()}")
            if check_media(cluster, "edge-1", path, response, body):
                break
            await asyncio.sleep(float(response.headers.get("retry-after", 1)))
        else:
            cluster.add_violation("unfetchable", f"s{msn}.m4s after {ATTEMPT_COUNT} attempts: {response.describe()}")


if __name__ == "__main__":
    run_case(run_scenario, create_limited_edge_cluster(30))
