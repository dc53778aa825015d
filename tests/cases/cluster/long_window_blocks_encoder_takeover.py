"""In a stream with a long window, the stream stops when an encoder with two added tracks fails, although another one runs.

Promise: a restarted encoder or a standby continues the stream, also with further tracks, and a window may last 24
hours.
Trigger: `livetier stream set --window 86400`, and 23 hours of media. ffmpeg continues the stream with two new audio tracks.
After 10 s it is killed and started again. `--control` has 2 hours of media.
Expected: within 25 s the video of the second run has added at least 5 segments.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.long_stream import create_long_stream, start_multilingual_encoder
from support.runner import run_case

LANGUAGES = ["eng", "spa"]


async def read_video_msn(stream) -> int:
    return (await stream.fetch_state())["tracks"][0]["next_msn"]


async def run_scenario(cluster) -> None:
    stream = await create_long_stream(cluster, 2 if IS_CONTROL else 23)
    await asyncio.sleep(3)
    history_msn = await read_video_msn(stream)
    first_encoder = start_multilingual_encoder(cluster, LANGUAGES)
    await asyncio.sleep(10)
    first_encoder.kill()
    await asyncio.sleep(1)
    if (stop_msn := await read_video_msn(stream)) < history_msn + 2:
        raise RuntimeError("the first run's video was not published")
    start_multilingual_encoder(cluster, LANGUAGES)
    await asyncio.sleep(25)
    segment_count = await read_video_msn(stream) - stop_msn
    log_event(
        f"segments of the second run: {segment_count}; gateway failures: {await cluster.count_gateway_failures()}"
    )
    if segment_count < 5:
        cluster.add_violation(
            "frozen", f"the second run has got 200 for 25 s, and {segment_count} segments are published"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
