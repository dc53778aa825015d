"""After a failover, a live viewer's reload waits until the edge has loaded the whole windows of other streams.

Promise: P3b (a viewer that keeps a reload open is never more than 3 parts behind), also after a failover.
Trigger: `stream_count` streams of 7 tracks have full windows of 2 hours. The live viewers of all streams move at once to a
running edge that has loaded none of them. Each needs only the newest page of history, for its `live-{msn}.m3u8`.
Expected: every reload is answered within 1.3 s (4 parts). With --control, the windows have 17 minutes of media.
"""

import asyncio
import re

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.ingest import create_stream, require_ingest
from support.runner import run_case

STREAM_COUNT = get_option("stream_count", 70)
LINK_BYTES_PER_S = get_option("link_mbit_per_s", 0) * 125_000
SEGMENT_COUNT = 500 if IS_CONTROL else 3500
TRACKS = [f"v{index}" for index in range(7)]
BATCH_PARTS = 250
MAX_RELOAD_DELAY_S = 1.3


async def fill_track(cluster, stream: str, track: str) -> None:
    """One part for each segment keeps the set-up short. Six parts make the pages larger."""
    for start in range(0, SEGMENT_COUNT, BATCH_PARTS):
        msns = range(start, min(SEGMENT_COUNT, start + BATCH_PARTS))
        body = b"".join(
            f"{msn}/0?duration_us=2000000&independent=1&last=1 8\n".encode() + msn.to_bytes(8) for msn in msns
        )
        await require_ingest(cluster, f"{stream}/tracks/{track}/parts", "POST", body)


async def run_scenario(cluster) -> str | None:
    paths = []
    for stream in (f"channel{index}" for index in range(STREAM_COUNT)):
        await create_stream(cluster, stream, TRACKS, part_target_s=2.0)
        await asyncio.gather(*(fill_track(cluster, stream, track) for track in TRACKS))
        for name in ("manifest.mpd", "master.m3u8"):
            response = await cluster.fetch_from_edge("edge-1", f"/live/{stream}/{name}")
            require_condition(response.is_success, f"{stream}/{name}: {response.describe()}")
        paths.append(f"/live/{stream}/" + re.search(r"\w+/v0/live-\d+\.m3u8", response.body.decode())[0])
    cluster.set_links(["edge-2"], cluster.shields, bytes_per_s=LINK_BYTES_PER_S)
    await asyncio.sleep(5)
    cluster.kill_node("edge-1")
    paths.sort(key=lambda path: path.split("/")[3])
    responses = await asyncio.gather(*(cluster.fetch_from_edge("edge-2", path) for path in paths))
    results = [(response.status, round(response.finished_at - response.sent_at, 2)) for response in responses]
    log_event(f"(status, seconds) in the order of the epochs: {results}")
    if late := [result for result in results if result[0] != 200 or result[1] > MAX_RELOAD_DELAY_S]:
        return f"{len(late)} of {len(results)} reloads were late or refused, the last with {late[-1]}"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1))
