"""After a restart with another codec in the only video track, the audio gets 200 and is not published while the run lasts.

Promise: a changed codec gets 409 `incompatible` for that track only, and the others are published (docs/encoders.md).
Trigger: no fault. An encoder with one video track and one audio track restarts with HEVC instead of H.264.
Expected: 20 s after the restart, the audio that got 200 in the run's first 12 s is published.
--control: the restarted encoder keeps its codec.
"""

import asyncio

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, TrackFormat, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    await FormattedRun(stream, "a").send_media(8)
    await asyncio.sleep(1)
    formats = {"video": TrackFormat("avc1" if IS_CONTROL else "hvc1"), "audio": TrackFormat("Opus")}
    run = FormattedRun(stream, "b", formats=formats)
    task = asyncio.create_task(run.send_media(60))
    published = await read_stream(stream, delay_s=20)
    check_published(run, published, end_s=12, tracks=["audio"])
    task.cancel()


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
