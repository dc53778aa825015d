"""A role that an encoder no longer states still identifies its old track, so a later restart moves the main audio.

Trigger: three runs of one DASH output of ffmpeg. The main audio (440 Hz) first has `role=commentary` by mistake, and then no role.
The third run adds a commentary (880 Hz) with that role, after the main audio.
Expected: the track `stream1` keeps the main audio.
--control: the first run states no role.
"""

import asyncio

from ladder_change_swaps_audio_of_one_language import measure_tone_hz
from support.environment import IS_CONTROL
from support.ffmpeg import DASH_MUXER, FIXED_GOP, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster
from support.published import read_track
from support.runner import run_case

RUNS = [{440: None if IS_CONTROL else "commentary"}, {440: None}, {440: None, 880: "commentary"}]


async def run_scenario(cluster: GatewayCluster) -> None:
    for run_index, roles in enumerate(RUNS):
        source, audio = "testsrc2=s=96x64:r=30:d=4[out0]", "-map 0:a -c:a aac -metadata:s:a language=eng"
        for index, (tone_hz, role) in enumerate(roles.items()):
            source += f";sine={tone_hz}:r=48000:d=4[out{index + 1}]"
            audio += f" -metadata:s:a:{index} role={role}" if role else ""
        arguments = f"-re -f lavfi -i {source} -map 0:v {FIXED_GOP} {audio} {DASH_MUXER}"
        await wait_for_exit(start_dash_output(cluster, arguments, f"final/run=r{run_index}"))
        await asyncio.sleep(2)
    tones_hz = [
        measure_tone_hz(segment) for segment in await read_track(cluster, "stream1") if len(segment.body) > 8000
    ]
    if set(tones_hz) != {440}:
        cluster.add_violation("wrong audio", f"stream1 has the tones {tones_hz}, expected 440")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
