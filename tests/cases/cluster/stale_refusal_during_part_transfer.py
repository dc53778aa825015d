"""An edge answers 503 `stale` to every blocking reload while a large part crosses a link that has spare capacity.

Promise: PB-4 (a reload is held until its part is listed), PB-17 (`stale` only after 1.2 s without confirming the live
edge), PB-18 and P3b (a slow link that can carry the ladder is a path).
Trigger: no fault. Segments of 4 s have one part each, the ladder has 8 Mbit/s, and the edge's link to the shields has
20 Mbit/s. The parts of one segment so need 1.6 s to arrive, while probes are answered throughout.
Expected: each reload gets 200 within its hold of 3 target durations.
With --control, the link has 80 Mbit/s.
"""

from audit_support import *
from delivery_support import *

SEGMENT_COUNT = 7
PART_BYTES = {"v0": 1_500_000, "v1": 2_500_000}


async def run_scenario(cluster) -> None:
    await cluster.start(excluded_names=["edge-1"])
    limit_inbound_rate(cluster, "edge-1", 80 if IS_CONTROL else 20)
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    writer = StreamWriter(
        cluster, "final", list(PART_BYTES), target_duration_s=4, part_target_s=4, segment_duration_us=4_000_000
    )
    await writer.create_stream()
    await writer.put_segments(writer.tracks, range(3), part_count=1)
    freshness_samples = []

    async def sample_freshness() -> None:
        for _ in range(10 * 4 * SEGMENT_COUNT):
            freshness_samples.append((await cluster.get_metrics("edge-1"))["relay_fresh"])
            await asyncio.sleep(0.1)

    sampler = asyncio.create_task(sample_freshness())
    for msn in range(3, 3 + SEGMENT_COUNT):
        started_at = get_time()
        path = f"{writer.get_track_path('v1')}live.m3u8?_HLS_msn={msn}&_HLS_part=0"
        reload = asyncio.create_task(cluster.fetch_from_edge("edge-1", path, timeout_s=15))
        await asyncio.sleep(0.3)
        await asyncio.gather(
            *(writer.put_part(track, msn, 0, 1, random.randbytes(length)) for track, length in PART_BYTES.items())
        )
        response = await reload
        cluster.counts[f"reload status {response.status}"] += 1
        if response.status != 200:
            cluster.add_violation("refusal", f"_HLS_msn={msn}&_HLS_part=0: {response.describe()}")
        await asyncio.sleep(started_at + 4 - get_time())
    sampler.cancel()
    metrics = await cluster.get_metrics("edge-1")
    log_event(
        f"published {SEGMENT_COUNT * sum(PART_BYTES.values())} bytes; the edge fetched {metrics['relay_fetched_bytes_total']:.0f} "
        f"with {metrics['relay_hedges_total']:.0f} hedges and {metrics['relay_failed_fills_total']:.0f} failed fills"
    )
    log_event(f"livetier_relay_fresh was 1 in {sum(freshness_samples):.0f} of {len(freshness_samples)} samples")


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
