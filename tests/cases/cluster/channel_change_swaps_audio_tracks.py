"""After a restart that only changes the channel count of the first audio track, the two audio tracks are swapped.

Trigger: one DASH output of ffmpeg has two stereo tracks of one language, 440 Hz and 880 Hz. It is restarted under a new run
name, with the same tracks, names and order, but the first audio track is now 5.1 (or has the argument channels=N). There is no fault.
Expected: each audio track keeps its tone, because no name has shifted.
--control: the restart keeps the channel count.
"""

import asyncio

from ladder_change_swaps_audio_of_one_language import measure_tone_hz
from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import fetch_text, read_track
from support.runner import run_case


async def encode_run(cluster: GatewayCluster, run: str, channel_count: int) -> None:
    source = "testsrc2=s=160x90:r=30:d=8[out0];sine=440:r=48000:d=8[out1];sine=880:r=48000:d=8[out2]"
    audio = f"-map 0:a -c:a aac -metadata:s:a language=eng -ac:a:0 {channel_count} -ac:a:1 2"
    arguments = f"-re -f lavfi -i {source} -map 0:v {FIXED_GOP} {audio} {DASH_MUXER}"
    await wait_for_exit(start_dash_output(cluster, arguments, f"final/run={run}"))
    await asyncio.sleep(2)
    for line in (await fetch_text(cluster, "master.m3u8")).splitlines():
        if "TYPE=AUDIO" in line:
            log_event(f"after {run=}: {line}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_run(cluster, "a", 2)
    await encode_run(cluster, "b", 2 if IS_CONTROL else get_option("channels", 6))
    for track, expected_hz in ("stream1", 440), ("stream2", 880):
        segments = await read_track(cluster, track)
        tones_hz = [measure_tone_hz(segment) for segment in segments if len(segment.body) > 8000]
        log_event(f"{track}: {tones_hz}")
        if set(tones_hz) != {expected_hz}:
            cluster.add_violation("wrong audio", f"{track} has the tones {tones_hz}, expected {expected_hz}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
