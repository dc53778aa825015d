"""A restarted edge whose cache meets the documented minimum refuses playlists for 12 s, and refetches parts in a loop.

Promise: P3b and RL-7. docs/relay.md asks for a cache of "at least 5 s of all prefetched streams".
Trigger: `edge.cache_mib = 16`, which is 13 s of a 10 Mbit/s stream. Its segments last 6 s and have one part each.
The edge serves it well, and is then restarted.
Expected: the edge serves playlists within 3 s, and after 30 s it is ready and has fetched under 3 times the stream.
With --control, `edge.cache_mib` is 32.
"""

from audit_support import *
from delivery_support import *

PART_BYTES = {"v0": 1_500_000, "v1": 6_000_000}
OBSERVATION_S = 30


async def publish_segment(writer: StreamWriter, msn: int) -> None:
    await asyncio.gather(
        *(writer.put_part(track, msn, 0, 1, random.randbytes(length)) for track, length in PART_BYTES.items())
    )


async def run_scenario(cluster) -> None:
    writer = StreamWriter(
        cluster, "final", list(PART_BYTES), target_duration_s=6, part_target_s=6, segment_duration_us=6_000_000
    )
    await writer.create_stream()
    for msn in range(5):
        await publish_segment(writer, msn)
        await asyncio.sleep(0.5)
        assert msn in (await fetch_media_playlist(writer, "edge-1", "v1", "live.m3u8")).segments

    async def publish_stream() -> None:
        for msn in range(5, 13):
            await asyncio.sleep(6)
            await publish_segment(writer, msn)

    publication = asyncio.create_task(publish_stream())
    cluster.restart_nodes(["edge-1"])
    started_at = get_time()
    while get_time() < started_at + OBSERVATION_S:
        await asyncio.sleep(0.1)
        if (await cluster.fetch_from_edge("edge-1", writer.get_track_path("v1") + "live.m3u8")).is_success:
            break
    delay_s = get_time() - started_at
    await asyncio.sleep(OBSERVATION_S - delay_s)
    assert not publication.done(), publication.exception()
    fetched_bytes, is_ready = (
        (await cluster.get_metrics("edge-1"))["relay_fetched_bytes_total"],
        await cluster.is_ready("edge-1"),
    )
    stream_bytes = 10 * sum(PART_BYTES.values())
    summary = (
        f"first playlist after {delay_s:.1f} s; after {OBSERVATION_S} s ready={is_ready}, "
        f"with {fetched_bytes / 1e6:.0f} MB fetched of a stream of {stream_bytes / 1e6:.0f} MB"
    )
    cluster.add_violation(
        "cold start", summary
    ) if delay_s > 3 or not is_ready or fetched_bytes > 3 * stream_bytes else log_event(summary)


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, settings=f"[edge]\nthreads = 1\ncache_mib = {32 if IS_CONTROL else 16}\n")
