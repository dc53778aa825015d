"""A clip of an idle stream whose media has left the window is held and gets 503, instead of 404.

Promise: a range without media gets 404 `outside_window` (docs/start-over.md).
Trigger: the encoder of a stream with a window of 12 s stops for 25 s. With --control it continues.
Expected: 404 for a clip that ended an hour before the stream began.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter


async def run_scenario(cluster):
    writer = LiveWriter(cluster, "final", {"v0": 5000, "a0": 500}, window_s=12)
    await writer.create_stream()
    await writer.send_parts(18)
    await (writer.send_live_parts(75) if IS_CONTROL else asyncio.sleep(25))
    start_s, violations = writer.date_us // 10**6 - 3660, []
    for name in ("master.m3u8", "manifest.mpd"):
        response = await cluster.fetch_from_edge("edge-1", f"/live/final/{name}?start={start_s}&end={start_s + 60}")
        log_event(f"{name}: {response.describe()}")
        assert response.status, response.describe()
        violations += [f"{name}: {response.describe()}"] * (response.status != 404)
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
