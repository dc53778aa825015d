"""After a ladder change of an encoder that uploads whole segments, Spanish audio is published in the English track.

Promise: a name that now means another language continues the track with that language (docs/sources.md).
Trigger: no fault. ffmpeg sends one DASH output without `-streaming`, so its first MPD follows its first segments, here
by 100 ms. It restarts without its English track, so that `stream1` changes from English to Spanish.
Expected: the second run's audio is not published in the track that had the English audio.
--control: with `-streaming 1`, where the MPD precedes the media.
"""

from support.environment import BASE_PORT, IS_CONTROL, log_event
from support.ffmpeg import H264_60K_OPTIONS, UNSHIFTED_DASH_MUXER
from support.ffmpeg_run import FfmpegRun, format_input
from support.formatted_run import read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

OPTIONS = f"-map 0:v {H264_60K_OPTIONS} -c:a aac {UNSHIFTED_DASH_MUXER}" + " -streaming 0 -ldash 0" * (not IS_CONTROL)
LADDERS = [
    "-map 0:a -map 0:a -filter:a:1 volume=0.5 -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa",
    "-map 0:a -metadata:s:a:0 language=spa",
]


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    for index, ladder in enumerate(LADDERS):
        outputs = {"manifest.mpd": f"{OPTIONS} {ladder}"}
        run = FfmpegRun(stream, "ab"[index], manifest_delay_s=0.1)
        await run.run_ffmpeg(BASE_PORT + 100 + index, format_input(index + 1), outputs, 12)
    published = await read_stream(stream)
    log_event((await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8")).body.decode())
    if count := sum(sample.run.name == "b" for sample in published["stream1"]):
        cluster.add_violation("language", f"{count} Spanish samples follow the English ones in track stream1")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
