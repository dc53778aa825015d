"""In a stream with a long window, an encoder that restarts with two more tracks gets 200 for both, and one is not published.

Promise: a new track is added with gaps, and a window may last 24 hours.
Trigger: `livetier stream set --window 86400`, and 23 hours of media. ffmpeg then continues the stream with two new audio
tracks. `--control` has 2 hours of media.
Expected: 20 s later the stream has both tracks, and each has media.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.long_stream import VIDEO_TRACK, create_long_stream, start_multilingual_encoder
from support.runner import run_case

LANGUAGES = ["eng", "spa"]


async def run_scenario(cluster) -> None:
    stream = await create_long_stream(cluster, 2 if IS_CONTROL else 23)
    await asyncio.sleep(3)
    start_multilingual_encoder(cluster, LANGUAGES)
    await asyncio.sleep(20)
    state = await stream.fetch_state()
    tracks = {track["name"]: track for track in state["tracks"]}
    if tracks[VIDEO_TRACK]["next_msn"] < stream.positions[VIDEO_TRACK] // 6 + 3:
        raise RuntimeError(f"the encoder's video is not being published: {state}")
    log_event(f"tracks: {list(tracks)}; gateway failures: {await cluster.count_gateway_failures()}")
    for name in LANGUAGES:
        if name not in tracks or tracks[name].get("in_gap"):
            cluster.add_violation("unpublished", f"track {name} has got 200 for 20 s, and is not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
