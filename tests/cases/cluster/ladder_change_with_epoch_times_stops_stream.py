"""After a ladder change of an encoder with Unix-epoch timestamps, the audio and all later runs are never published.

Promise: a restart with another ladder keeps the stream, a restarted encoder follows, and `end` replies.
Trigger: no fault. ffmpeg sends one DASH output with `-output_ts_offset` set to the Unix time. It restarts without its
second rendition, so that `stream1` changes from video to audio. Then it restarts with the first ladder, and the
stream is ended.
Expected: the audio of the second run and all tracks of the third are published, and `end` gets a reply within 25 s.
--control: the timestamps count from 0.
"""

import time

from support.environment import BASE_PORT, IS_CONTROL, log_event
from support.ffmpeg import H264_60K_OPTIONS, UNSHIFTED_DASH_MUXER
from support.ffmpeg_run import FfmpegRun, format_input
from support.formatted_run import check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

TWO_RENDITIONS = "-map 0:v -map 0:v -s:v:1 32x18 -map 0:a"
ONE_RENDITION = "-map 0:v -map 0:a"


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    for index, maps in enumerate([TWO_RENDITIONS, ONE_RENDITION, TWO_RENDITIONS]):
        offset_s = 0 if IS_CONTROL else time.time()
        options = f"{maps} {H264_60K_OPTIONS} -c:a aac {UNSHIFTED_DASH_MUXER} -output_ts_offset {offset_s:.3f}"
        run = FfmpegRun(stream, "abc"[index], first_time_s=offset_s)
        await run.run_ffmpeg(BASE_PORT + 100 + index, format_input(seed=index + 1), {"manifest.mpd": options}, 11)
    published = await read_stream(stream)
    for run in stream.runs:
        check_published(run, published, start_s=3, end_s=9, tracks=tuple(run.samples))
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}"}
    response = await cluster.send_once(
        cluster.ports["origin-1"] + 1, "/v1/streams/final/end", method="POST", headers=headers, timeout_s=25
    )
    log_event(f"end: {response.describe()}")
    if not response.is_success:
        cluster.add_violation("end", response.describe())


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
