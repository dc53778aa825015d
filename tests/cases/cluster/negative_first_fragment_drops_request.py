"""A first fragment before time 0 ends its request, so the run's first audio segment is neither recorded nor published.

Promise: a refused request's usable fragments are still stored, and everything since the run's start is published.
Trigger: no fault. The documented ffmpeg command runs with `-frag_type every_frame`, which is ffmpeg's default with
`-streaming 1`. The AAC encoder's priming frame then is a fragment of its own, wholly before time 0.
Expected: all audio from 0.1 s on is in the recording.
--control: fragments of 0.333 s.
"""

from support.environment import BASE_PORT, IS_CONTROL
from support.ffmpeg import H264_60K_OPTIONS
from support.ffmpeg_run import FfmpegRun, create_track_outputs, format_input
from support.formatted_run import read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges, get_media_time
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    tracks = {"video": f"-map 0:v {H264_60K_OPTIONS}", "audio": "-map 0:a -c:a aac"}
    outputs = create_track_outputs(tracks, "" if IS_CONTROL else "-frag_type every_frame")
    run = FfmpegRun(stream, "a")
    await run.run_ffmpeg(BASE_PORT + 100, format_input(1), outputs, 10)
    await read_stream(stream)
    recorded = await stream.read_recordings()
    samples = [sample for sample in run.samples["audio"] if 0.1 <= get_media_time(sample) < 8]
    assert samples, "ffmpeg has sent no audio"
    if missing := [sample for sample in samples if sample.data not in recorded]:
        cluster.add_violation("dropped", f"{len(missing)} usable samples are not recorded: {format_ranges(missing)}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
