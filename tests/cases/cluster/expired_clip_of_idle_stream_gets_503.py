"""A clip whose media has left the window gets 503 with `Retry-After` instead of 404 once the stream's window is empty.

Promise: a range without media gets 404 `outside_window`. A client that obeys `Retry-After` repeats the request for as
long as the encoder is away, and each request is held for 3 target durations.
Trigger: the encoder stops without ending the stream, and all segments leave the window of 6 s. A viewer then asks for a range
that ended an hour before the stream began.
Expected: 404, for `master.m3u8` and for `manifest.mpd`. With --control, the request is sent while the window has media.
"""

import time

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event, wait_until
from support.runner import run_case
from support.writers import SegmentWriter


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", ["v0", "a0"], part_target_s=0.6, window_s=6)
    await writer.create_stream()
    first_date_s = int(time.time()) - 10
    for track in writer.tracks:
        await writer.put_dated_segments(track, range(5), first_date_s)

    async def is_window_empty() -> bool:
        return not any([(await writer.fetch_playlist(track)).segments for track in writer.tracks])

    assert IS_CONTROL or await wait_until(is_window_empty, 40), "the segments have not left the window after 40 s"
    for name in ("master.m3u8", "manifest.mpd"):
        path = f"/live/final/{name}?start={first_date_s - 3660}&end={first_date_s - 3600}"
        response = await cluster.fetch_from_edge("edge-1", path)
        log_event(f"{name}: {response.describe()}")
        if response.status != 404:
            cluster.add_violation("status", f"{path}: {response.describe()}, expected 404")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
