"""If an encoder's input arrives in bursts, the track whose burst comes later counts as silent at once, and keeps losing its media.

Promise: with one encoder, everything that reaches the gateway is published, and a track gets gaps only after it was
missing for 6 s and three target durations (docs/sources.md). Separate processes may encode the tracks of one run
(docs/encoders.md).
Trigger: two ffmpeg processes send the documented output with 2 s segments. Their input arrives every `burst_s` (8), as from a live
HLS source, and that of the video `delay_s` (0.6) after that of the audio. There is no fault.
Expected: every frame is published.
--control: the input arrives every 4 s.
"""

import asyncio
import subprocess

from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

DURATION_S, FRAME_RATE = 48, 25
BURST_S = 4 if IS_CONTROL else get_option("burst_s", 8)


async def send_track(cluster: GatewayCluster, track: str, delay_s: float) -> None:
    command = (
        f"ffmpeg -v error -analyzeduration 1000000 -f mpegts -i pipe:0 -map 0:{track[0]} {FIXED_GOP} -g 50 -c:a aac "
        f"{UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts"
    ).split()
    url = f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{track}/manifest.mpd"
    command += [f"headers='Authorization: Bearer {cluster.tokens['ingest']}'", url]
    encoder = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cluster.helper_processes.append(encoder)
    start_time = get_time() + 1 + delay_s
    for index in range(DURATION_S // BURST_S):
        await asyncio.sleep(start_time + index * BURST_S - get_time())
        await asyncio.to_thread(encoder.stdin.write, (cluster.directory / f"input{index}.ts").read_bytes())
        encoder.stdin.flush()
    encoder.stdin.close()
    await wait_for_exit(encoder)


async def run_scenario(cluster: GatewayCluster) -> None:
    source = f"testsrc2=s=96x64:r={FRAME_RATE}:d={DURATION_S}[out0];sine=r=48000:d={DURATION_S}[out1]"
    preparation = f"ffmpeg -v error -nostdin -f lavfi -i {source} {FIXED_GOP} -g 50 -c:a aac -f hls -hls_time {BURST_S} input.m3u8"
    subprocess.run(preparation.split(), cwd=cluster.directory, check=True)
    await asyncio.gather(send_track(cluster, "audio", 0), send_track(cluster, "video", get_option("delay_s", 0.6)))
    await asyncio.sleep(3)
    for track, expected_count in ("video", FRAME_RATE * DURATION_S), ("audio", 48000 * DURATION_S // 1024):
        if (sample_count := await count_published_samples(cluster, track)) < expected_count:
            cluster.add_violation("lost", f"{track}: {sample_count} of {expected_count} frames are published")
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
