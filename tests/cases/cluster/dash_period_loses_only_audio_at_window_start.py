"""The oldest DASH period loses its only audio track when an earlier audio outage reaches the start of the window.

Promise: a dead track stays in `manifest.mpd` if it is the only one of its kind (docs/playback-api.md, Dead tracks and
DASH). Shaka 5.3.8 builds only variants without audio from a manifest whose first period lacks it.
Trigger: the only audio track has gaps for 12 s and returns. One window of 60 s later, the audio before the gaps has
left the window, and the video beside them has not. With --control the manifest is read before that.
Expected: every period has an audio adaptation set. A manifest without the oldest period is right too.
"""

import asyncio
import re

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter


async def run_scenario(cluster):
    writer = LiveWriter(cluster, "final", {"v0": 2000, "a0": 500}, window_s=60)
    await writer.create_stream()
    writer.date_us -= 80_000_000
    await writer.send_parts(6 * 4)
    await writer.send_parts(6 * 6, ["v0"])
    await writer.send_checked("POST", "/tracks/a0/gaps?next_msn=10")
    writer.next_indices["a0"] = 6 * 10
    await writer.send_parts(6 * (20 if IS_CONTROL else 26))
    await asyncio.sleep(0.5)
    response = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
    assert response.is_success, response.describe()
    kinds = [re.findall(r'contentType="(\w+)"', period) for period in response.body.decode().split("<Period")[1:]]
    log_event(f"the periods have the adaptation sets {kinds}")
    assert "audio" in kinds[-1], "the newest period has no audio"
    return [f"period {index} has only {names}" for index, names in enumerate(kinds) if "audio" not in names]


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
