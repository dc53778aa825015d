"""The gateway cuts an encoder's regular 3 s segments into 2 s + 1 s. No fault.

Promise: P2b.
Trigger: stock ffmpeg with `-seg_duration 3 -g 30`: constant segments, and a key frame every second.
Expected: every video segment in the MPD lasts 3 s, so the one that the clock makes current is at the live edge.
--control: `-g 90`, so that a segment has one key frame.
"""

import asyncio
import json
import re
import time

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    start_dash_encoder(cluster, 90, f"-seg_duration 3 -g {90 if IS_CONTROL else 30}")
    await asyncio.sleep(36)
    period = (
        (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode().rpartition("<Period")[2]
    )
    video = period.partition("</AdaptationSet>")[0]
    start_s, timescale, start_number = (
        float(re.search(pattern, video)[1])
        for pattern in (r'start="PT([\d.]+)S"', r'timescale="(\d+)"', r'startNumber="(\d+)"')
    )
    durations_s = {int(ticks) / timescale for ticks in re.findall(r' (?:d|duration)="(\d+)"', video)}
    live_number = start_number + (time.time() - start_s) // 3
    next_msn = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["tracks"][0]["next_msn"]
    if durations_s != {3} or abs(live_number - next_msn) > 2:
        cluster.add_violation(
            "DASH timeline", f"durations_s={durations_s}, live_number={live_number}, next_msn={next_msn}"
        )
    await count_published_samples(cluster, "stream0")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
