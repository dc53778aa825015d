"""A run whose video starts 2 s after its audio is selected over and over, and neither it nor a later run is published.

Promise: everything since a run's start is published, also if its tracks start at different times, and a restarted
encoder follows it.
Trigger: no fault. ffmpeg uploads whole 6 s segments of one fragment each. Its video starts 2 s after its audio, as when
it joins a source between key frames. Later it restarts with tracks that start together.
Expected: both runs are published up to at least 6 s.
--control: the video starts with the audio.
"""

import asyncio
import json

from support.environment import BASE_PORT, IS_CONTROL, log_event
from support.ffmpeg import H264_60K_OPTIONS
from support.ffmpeg_run import FfmpegRun, create_track_outputs, format_input
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.published import get_stream_status
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    for index, (delay_s, duration_s) in enumerate([(0 if IS_CONTROL else 2, 23), (0, 15)]):
        video = f"-map 0:v -vf select=gte(t\\,{delay_s}) -fps_mode passthrough {H264_60K_OPTIONS} -g 180"
        tracks = {"video": video, "audio": "-map 0:a -c:a aac"}
        outputs = create_track_outputs(tracks, "-streaming 0 -ldash 0 -frag_type none -seg_duration 6")
        run = FfmpegRun(stream, "ab"[index])
        await run.run_ffmpeg(BASE_PORT + 100 + index, format_input(index + 1), outputs, duration_s)
        assert set(run.statuses) == {"200"}, run.statuses
    await asyncio.sleep(8)
    log_event(f"writer_term={(await get_stream_status(cluster)).get('writer_term')}")
    sources = json.loads((await cluster.send_to_origin("/v1/streams/final/sources", scope="admin")).body)["sources"]
    assert len(sources) == 2, sources
    for source in sources:
        published_us = {track["name"]: track["published_until_us"] for track in source["tracks"]}
        if any((time_us or 0) < 6_000_000 for time_us in published_us.values()):
            cluster.add_violation("unpublished", f"run {source['id']} has published_until_us={published_us}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
