"""The bridge looks at only the first 2 s of an RTMP connection. It drops audio that begins later without a warning, and refuses later video.

Promise: the bridge publishes the first video track and each audio track, and logs the cause of unusable input.
Trigger: the sender's MP3 audio begins 4 s after its video.
Expected: the audio is published, or the log says that it is left out.
--relay: instead, ffmpeg relays a feed that it has joined between two key frames, so the video begins 3 s after the audio. The
bridge disconnects it, and logs that there was no key frame for 12 s. Expected: the video is published.
--control: both tracks begin together.
"""

import asyncio
import re
import sys

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import H264_OPTIONS, encode_source, run_ffmpeg
from support.gateway import GatewayCluster
from support.published import list_track_names
from support.runner import run_case

IS_RELAY = "--relay" in sys.argv


async def create_source(cluster: GatewayCluster) -> str:
    if not IS_RELAY:
        await run_ffmpeg(
            cluster,
            f"-f lavfi -i testsrc2=s=160x90:r=30:d=18 -itsoffset {0 if IS_CONTROL else 4} -f lavfi -i sine=r=44100:d=14 "
            f"{H264_OPTIONS} -g 60 -c:a libmp3lame source.mkv",
        )
        return "source.mkv"
    await encode_source(cluster, "feed.ts", 20, options="-b:v 200k -g 120 -muxrate 700k")
    data = (cluster.directory / "feed.ts").read_bytes()
    skipped_bytes = 0 if IS_CONTROL else len(data) // 188 // 20 * 188
    (cluster.directory / "source.ts").write_bytes(data[skipped_bytes:])
    return "source.ts"


async def run_scenario(cluster: GatewayCluster) -> None:
    file_name = await create_source(cluster)
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    await bridge.send_file(file_name, "" if IS_RELAY else "-max_interleave_delta 100000", "-v fatal -re")
    await bridge.wait_for_log("has ended|has failed")
    await asyncio.sleep(3)
    tracks, warnings = await list_track_names(cluster), re.findall(r"(?:WARN|ERROR).*", bridge.read_log())
    log_event(f"tracks={tracks} warnings={warnings}")
    if "video" not in tracks:
        cluster.add_violation("refused sender", f"no video is published; the log has {warnings}")
    elif "audio" not in tracks and not any("audio" in warning for warning in warnings):
        cluster.add_violation("lost audio", "the audio is not published, and the log does not mention it")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
