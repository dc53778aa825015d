"""The bridge publishes the audio of another programme in an SRT feed with the first programme's video, even as its default.

Promise: the bridge publishes its input, and warns of what it leaves out.
Trigger: no fault. The transport stream has a radio programme with a tone of 3,000 Hz, and then a television programme with 500 Hz.
Expected: the default audio of the published video is its own. Refusing the sender is right too.
--control: the feed has only the television programme.
"""

import asyncio
import itertools
import re
import struct
import subprocess

from support.bridge import Bridge
from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import H264_60K_OPTIONS, run_ffmpeg
from support.gateway import GatewayCluster
from support.published import list_track_names, read_track
from support.runner import run_case

DURATION_S = 10


async def measure_frequency_hz(cluster: GatewayCluster, track: str) -> float:
    segment = (await read_track(cluster, track))[1]
    command = ["ffmpeg", "-v", "error", "-i", "-", "-f", "s16le", "-ac", "1", "-ar", "48000", "-"]
    data = subprocess.run(command, input=segment.init + segment.body, capture_output=True, check=True).stdout
    samples = struct.unpack(f"<{len(data) // 2}h", data)[4800:]
    return sum(first < 0 <= second for first, second in itertools.pairwise(samples)) * 48000 / len(samples)


async def run_scenario(cluster: GatewayCluster) -> None:
    programs = "-map 0 -map 1" if IS_CONTROL else "-map 2 -map 0 -map 1 -program st=0 -program st=1:st=2"
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=s=160x90:r=30:d={DURATION_S} -f lavfi -i sine=500:r=48000:d={DURATION_S} "
        f"-f lavfi -i sine=3000:r=48000:d={DURATION_S} {programs} {H264_60K_OPTIONS} -c:a aac -muxrate 600k feed.ts",
    )
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    try:
        await bridge.relay_transport_stream("feed.ts", DURATION_S)
    except BrokenPipeError:
        log_event("the bridge has disconnected the sender")
    await asyncio.sleep(3)
    if "video" not in await list_track_names(cluster):
        if IS_CONTROL or "program" not in bridge.read_log():
            raise RuntimeError(f"no video is published: {bridge.read_log()[-500:]}")
        return
    playlist = require_success(
        await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8"), "master.m3u8"
    ).body.decode()
    [line, *_] = [line for line in playlist.splitlines() if "TYPE=AUDIO" in line and "DEFAULT=YES" in line]
    track = re.search(r'URI="[^"]*?([\w-]+)/[^/"]*"', line)[1]
    frequency_hz = await measure_frequency_hz(cluster, track)
    log_event(f"tracks={await list_track_names(cluster)}; the default audio {track} has {frequency_hz:.0f} Hz")
    if abs(frequency_hz - 500) > 100:
        cluster.add_violation(
            "wrong audio", f"the video's default audio has the other programme's {frequency_hz:.0f} Hz"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
