"""A retry after a gateway's crash gets 409, and its segment is published as two, of which the second does not decode.

Trigger: commits take over 100 ms from the middle of a segment on, so only its later parts are on disk.
The gateway is killed before the segment ends and started at once, and the encoder repeats the request.
Expected: each video segment has 60 decodable frames.
--control: commits stay fast.
"""

import asyncio
import re

from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import read_track, summarize_frames
from support.replay import Replay, record_media
from support.runner import run_case


async def run_scenario(cluster) -> None:
    replay = Replay(cluster, "final", record_media("", 22))
    uploads = asyncio.create_task(replay.send_media(has_retries=True))
    await asyncio.sleep(replay.start_time + 10.85 - get_time())
    cluster.set_links(cluster.origins, cluster.origins, delay_s=0 if IS_CONTROL else 0.07)
    await asyncio.sleep(replay.start_time + 11.86 - get_time())
    cluster.restart_nodes(["gateway-1"])
    cluster.set_links(cluster.origins, cluster.origins)
    await uploads
    await cluster.wait_until_drained()
    await replay.check_samples()
    summary, frame_count = summarize_frames(await read_track(cluster, "stream0"))
    log_event(summary)
    if frame_count != 660:
        cluster.add_violation("split segment", f"{frame_count} of 660 frames decode from their segment's start")
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
    log_event(f"MPD: {re.findall(r'<Period[^>]*>|<SegmentTemplate[^>]*>', manifest)}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
