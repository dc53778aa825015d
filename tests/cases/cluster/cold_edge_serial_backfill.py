"""A cold edge refuses playlists until it has fetched two whole groups of pictures, one part per round trip.

Promise: P3b (with a path, an edge is fresh 1 s after its start), RL-7, D4 and the brief's "cold-edge lag".
Trigger: an edge restarts 60 ms (round trip) from the shields of its region. Parts last 0.1 s, with one key frame
in each segment of 2 s.
Expected: the first playlist comes within 1 s of the edge's first accepted connection. One late trial is tolerated.
With --control, every part is independent, so the backfill has 4 parts.
"""

from audit_support import *
from delivery_support import *

TRIAL_COUNT = 6
PART_COUNT = 20


async def publish_stream(writer: StreamWriter) -> None:
    started_at = get_time()
    for step in range(1200):
        msn, part = divmod(step, PART_COUNT)
        query = f"duration_us=100000&independent={int(IS_CONTROL or part == 0)}&last={int(part == PART_COUNT - 1)}"
        await asyncio.gather(
            *(
                writer.send_checked(f"/tracks/{track}/parts/{msn}/{part}?{query}", body=random.randbytes(2000))
                for track in writer.tracks
            )
        )
        await asyncio.sleep(started_at + (step + 1) / 10 - get_time())


async def run_scenario(cluster) -> None:
    cluster.set_links(cluster.edges, cluster.shields, delay_s=0.03)
    writer = StreamWriter(cluster, "final", ["v0", "v1"], part_target_s=0.1)
    await writer.create_stream()
    publication = asyncio.create_task(publish_stream(writer))
    await asyncio.sleep(5)
    delays_s = []
    for _ in range(TRIAL_COUNT):
        cluster.restart_nodes(["edge-1"])
        responses = []
        for _ in range(500):
            response = await cluster.fetch_from_edge("edge-1", writer.get_track_path("v0") + "live.m3u8")
            responses += [response] * bool(response.status)
            if response.status == 200:
                break
            await asyncio.sleep(0.02)
        delays_s.append(round(responses[-1].finished_at - responses[0].sent_at, 2))
        cluster.counts["refused playlists"] += len(responses) - 1
        await asyncio.sleep(random.uniform(0.2, 2.2))
    summary = f"the first playlist came {delays_s} s after the start"
    cluster.add_violation("cold edge", summary) if sum(delay_s > 1 for delay_s in delays_s) > 1 else log_event(summary)
    assert not publication.done(), publication.exception()


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
