"""Rewinds fill a shield's link to an edge, and live parts have no precedence on it.

Promise: P5b (rewinds are shed before live requests) and P3b (a slow link that can carry the ladder is a path).
Trigger: a stream of 8 Mbit/s crosses a link of 11 Mbit/s. Four viewers of that edge scan another stream's window.
With `two-shields`, a second shield shares that link.
Expected: every blocking reload of the live stream gets 200. With --control, nobody rewinds.
"""

from audit_support import *
from delivery_support import *

SEGMENT_COUNT, VIEWER_COUNT, LIVE_PART_COUNT = 40, 4, 40


async def run_scenario(cluster) -> None:
    await cluster.start(excluded_names=["edge-1"])
    limit_inbound_rate(cluster, "edge-1", 11)
    replay, live = StreamWriter(cluster, "replay", ["v0"]), StreamWriter(cluster, "final", ["v0"])
    await replay.create_stream()
    for msn in range(SEGMENT_COUNT + 20):
        await replay.put_segments(["v0"], range(msn, msn + 1), 4, part_bytes=100_000)
    await replay.send_checked("/end", "POST")
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    await live.create_stream()

    async def scan_window(first_msn: int) -> None:
        for msn in range(first_msn, SEGMENT_COUNT, VIEWER_COUNT):
            while not (await cluster.fetch_from_edge("edge-1", f"{replay.get_track_path('v0')}s{msn}.m4s")).is_success:
                await asyncio.sleep(1)

    viewers = [asyncio.create_task(scan_window(index)) for index in range(0 if IS_CONTROL else VIEWER_COUNT)]
    reloads, started_at = [], get_time()
    for step in range(LIVE_PART_COUNT):
        msn, part = divmod(step, 4)
        await live.put_part("v0", msn, part, 4, random.randbytes(500_000))
        path = f"{live.get_track_path('v0')}live.m3u8?_HLS_msn={msn}&_HLS_part={part}"
        reloads.append(asyncio.create_task(cluster.fetch_from_edge("edge-1", path)))
        await asyncio.sleep(started_at + (step + 1) / 2 - get_time())
    refusals = [response for response in await asyncio.gather(*reloads) if response.status != 200]
    for viewer in viewers:
        viewer.cancel()
    if refusals:
        cluster.add_violation(
            "refusal",
            f"{len(refusals)} of {LIVE_PART_COUNT} live reloads failed, the first with {refusals[0].describe()}",
        )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=2 if "two-shields" in sys.argv else 1, edge_count=1)
