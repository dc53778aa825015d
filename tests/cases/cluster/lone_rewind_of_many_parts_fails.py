"""The only viewer of an idle cluster gets resets and 503 for old segments that have more than 64 parts.

Promise: a shield refuses a request only if it cannot be carried in real time beside the others (docs/relay.md), and
named media starts within 1 s.
Trigger: no fault. A finished stream of 6 Mbit/s has segments of 6 s with one part for each of 50 frames a second. One viewer
reads old segments, one at a time, through a cold edge whose link to the shields has 9 Mbit/s.
Expected: each request gets 200 with the whole segment. With --control, the same bytes are in 60 parts.
"""

import asyncio

from support.environment import IS_CONTROL, get_time, log_event
from support.link_proxy import create_limited_edge_cluster
from support.runner import run_case
from support.writers import SegmentWriter

SEGMENT_COUNT = 6
SEGMENT_BYTES = 4_500_000
PART_COUNT = 60 if IS_CONTROL else 300


async def run_scenario(cluster) -> None:
    limits = {"target_duration_s": 6, "part_target_s": 6 / PART_COUNT, "segment_duration_us": 6_000_000}
    writer = SegmentWriter(cluster, "final", ["v0"], **limits)
    await writer.create_stream()
    for msn in range(SEGMENT_COUNT):
        await writer.put_segments("v0", [msn], PART_COUNT, SEGMENT_BYTES // PART_COUNT)
    await writer.put_segments("v0", range(SEGMENT_COUNT, SEGMENT_COUNT + 12), PART_COUNT, 10)
    await writer.send_checked("POST", "/end")
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    assert (await writer.fetch_playlist("v0")).segments[0].msn == 0
    for msn in range(SEGMENT_COUNT):
        started_at = get_time()
        response = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('v0')}s{msn}.m4s", timeout_s=15)
        log_event(f"s{msn}.m4s: {response.describe()}")
        if not response.is_success or len(response.body) != SEGMENT_BYTES:
            cluster.add_violation("refusal", f"s{msn}.m4s: {response.describe()}")
        await asyncio.sleep(started_at + 6 - get_time())
    shed_counts = [(await cluster.fetch_metrics(shield))["shield_shed_requests_total"] for shield in cluster.shields]
    log_event(f"requests shed by the shields: {shed_counts}")


if __name__ == "__main__":
    run_case(run_scenario, create_limited_edge_cluster(9))
