"""A restarted edge never loads the history of a stream with short parts, and saturates its link for good.

Promise: P4a (every acknowledged part in the window is fetchable through any edge with a path) and PB-2.
Trigger: a stream of 7 tracks has one part per frame (30 a second) and is 35 minutes old. An edge starts whose link to
its 3 shields has 50 Mbit/s. The history has 10 MB, which that link carries in under 2 s.
Expected: `dvr.m3u8` and an old segment are served within 30 s. With --control, the link has 200 Mbit/s.
"""

from audit_support import *
from delivery_support import *

SEGMENT_COUNT = 1050
PART_COUNT = 60
LOAD_TIMEOUT_S = 30


async def run_scenario(cluster) -> None:
    await cluster.start(excluded_names=["edge-1"])
    byte_count = limit_inbound_rate(cluster, "edge-1", 200 if IS_CONTROL else 50)
    writer = StreamWriter(cluster, "final", [f"v{index}" for index in range(6)] + ["a0"], part_target_s=0.034)
    await writer.create_stream()
    await asyncio.gather(
        *(writer.put_segments([track], range(SEGMENT_COUNT), PART_COUNT, part_bytes=2) for track in writer.tracks)
    )
    await asyncio.sleep(2)
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    started_at = get_time()
    log_event("edge-1 is ready")
    while get_time() < started_at + LOAD_TIMEOUT_S:
        responses = {
            name: await cluster.fetch_from_edge("edge-1", writer.get_track_path("v0") + name)
            for name in ("dvr.m3u8", "s100.m4s")
        }
        if all(response.is_success for response in responses.values()):
            return log_event(
                f"the history was served after {get_time() - started_at:.1f} s and {byte_count.value / 1e6:.0f} MB"
            )
    results = "; ".join(f"{name}: {response.describe()}" for name, response in responses.items())
    cluster.add_violation(
        "unfetchable",
        f"{get_time() - started_at:.0f} s after readiness, with ready={await cluster.is_ready('edge-1')} and "
        f"{byte_count.value / 1e6:.0f} MB received: {results}",
    )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=3, edge_count=1)
