"""After a restart, audio without a role is published in the track of the audio description, and marked as a description.

Trigger: one DASH output of ffmpeg has English audio with `role=description` (880 Hz), followed by English main audio without a
role (440 Hz). It is restarted under a new run name, without the description in one stream, and in the other order in another.
Expected: numbered audio tracks of one language are matched by their roles (docs/sources.md), so each track keeps its tone.
--control: the main audio states `role=main`.
"""

import asyncio

from ladder_change_swaps_audio_of_one_language import measure_tone_hz
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import fetch_text, read_track
from support.runner import run_case

ROLES = {880: "description", 440: "main" if IS_CONTROL else None}


async def encode_run(cluster: GatewayCluster, run_path: str, tones_hz: tuple) -> None:
    source, audio = "testsrc2=s=96x64:r=30:d=6[out0]", "-map 0:a -c:a aac -metadata:s:a language=eng"
    for index, tone_hz in enumerate(tones_hz):
        source += f";sine={tone_hz}:r=48000:d=6[out{index + 1}]"
        audio += f" -metadata:s:a:{index} role={ROLES[tone_hz]}" if ROLES[tone_hz] else ""
    arguments = f"-re -f lavfi -i {source} -map 0:v {FIXED_GOP} {audio} {DASH_MUXER}"
    await wait_for_exit(start_dash_output(cluster, arguments, run_path))
    await asyncio.sleep(2)


async def check_restart(cluster: GatewayCluster, stream: str, later_tones_hz: tuple) -> None:
    await encode_run(cluster, f"{stream}/run=a", (880, 440))
    await encode_run(cluster, f"{stream}/run=b", later_tones_hz)
    for line in (await fetch_text(cluster, "master.m3u8", stream)).splitlines():
        if "TYPE=AUDIO" in line:
            log_event(f"{stream}: {line}")
    for track, expected_hz in ("stream1", 880), ("stream2", 440):
        segments = await read_track(cluster, track, stream)
        tones_hz = [measure_tone_hz(segment) for segment in segments if len(segment.body) > 8000]
        if set(tones_hz) != {expected_hz}:
            cluster.add_violation("wrong audio", f"{stream}/{track} has the tones {tones_hz}, expected {expected_hz}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(check_restart(cluster, "removed", (440,)), check_restart(cluster, "reordered", (440, 880)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
