"""The start of a standby with a further track stops the healthy selected source until the standby's next key frame.

Promise: such a standby takes over at its next key frame. A switch skips under one segment, and with 2 s segments
freezes viewers for at most 1.6 s.
Trigger: no fault. ffmpeg sends 2 s segments with one language. A second ffmpeg with two languages starts on another
gateway. The first argument selects its key frames:
  default  ffmpeg's default interval of 250 frames
  refresh  an intra refresh, so that only its first frame is a key frame
Expected: while both encoders run, the stream's position never stands still for 4 s.
--control: the standby has no further track.
"""

import asyncio
import sys

from support.environment import BASE_PORT, IS_CONTROL, get_time, log_event
from support.ffmpeg import H264_60K_OPTIONS
from support.ffmpeg_run import FfmpegRun, create_track_outputs, format_input
from support.formatted_run import read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.published import get_stream_status
from support.runner import run_case

KEY_FRAME_OPTIONS = "-intra-refresh 1 -g 1000" if "refresh" in sys.argv else "-g 250"


async def measure_longest_stall_s(stream: Stream, end_time: float) -> float:
    """Returns the longest time until `end_time` in which no track's position at the origins has changed."""
    previous, changed_at, longest_s = None, get_time(), 0.0
    while get_time() < end_time:
        tracks = (await get_stream_status(stream.cluster, stream.name))["tracks"]
        longest_s = max(longest_s, get_time() - changed_at)
        if (positions := [(track["next_msn"], track["next_part"]) for track in tracks]) != previous:
            previous, changed_at = positions, get_time()
        await asyncio.sleep(0.1)
    return longest_s


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    tracks = {"video": f"-map 0:v {H264_60K_OPTIONS}", "english": "-map 0:a -c:a aac -metadata:s:a language=eng"}
    active = FfmpegRun(stream, "active").run_ffmpeg(BASE_PORT + 100, format_input(1), create_track_outputs(tracks), 36)
    tasks = [asyncio.create_task(active)]
    await asyncio.sleep(10)
    tracks["video"] += f" {KEY_FRAME_OPTIONS}"
    tracks |= {} if IS_CONTROL else {"spanish": "-map 0:a -af volume=0.5 -c:a aac -metadata:s:a language=spa"}
    standby = FfmpegRun(stream, "standby", ("gateway-2",))
    tasks.append(
        asyncio.create_task(standby.run_ffmpeg(BASE_PORT + 101, format_input(2), create_track_outputs(tracks), 26))
    )
    stall_s = await measure_longest_stall_s(stream, get_time() + 24)
    await asyncio.gather(*tasks)
    await read_stream(stream)
    log_event(f"the longest time without a new part was {stall_s:.1f} s")
    if stall_s >= 4:
        cluster.add_violation("stall", f"no part was published for {stall_s:.1f} s, while both encoders were running")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
