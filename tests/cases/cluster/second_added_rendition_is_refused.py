"""A rendition is refused when a ladder whose tracks ffmpeg numbers grows for the second time.

Trigger: one DASH output of ffmpeg has English and Spanish audio. Three named runs have the video heights 90, then 90 and 36,
and then 90, 54 and 36. There is no fault.
Expected: a further track is added (docs/sources.md, "Changing the ladder"), so all three renditions of the last run are published.
--control: the second run is left out.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster, list_gateway_errors
from support.published import get_declared_width, list_track_names, read_track
from support.runner import run_case

LADDERS = [(90,), *[(90, 36)] * (not IS_CONTROL), (90, 54, 36)]


async def encode_run(cluster: GatewayCluster, run: str, heights: tuple) -> None:
    source = "testsrc2=s=160x90:r=30:d=8[out0];sine=440:r=48000:d=8[out1];sine=880:r=48000:d=8[out2]"
    ladder = " ".join(f"-map 0:v -s:v:{index} {height * 16 // 9}x{height}" for index, height in enumerate(heights))
    audio = "-map 0:a -c:a aac -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa"
    arguments = f"-re -f lavfi -i {source} {ladder} {FIXED_GOP} {audio} {DASH_MUXER}"
    await wait_for_exit(start_dash_output(cluster, arguments, f"final/run={run}"))


async def run_scenario(cluster: GatewayCluster) -> None:
    for index, heights in enumerate(LADDERS):
        await encode_run(cluster, f"run{index}", heights)
    await asyncio.sleep(3)
    widths = set()
    for track in await list_track_names(cluster):
        segment = (await read_track(cluster, track))[-3]
        if b"avc1" in segment.init:
            widths.add(get_declared_width(segment))
    log_event(f"tracks: {await list_track_names(cluster)}; errors: {list_gateway_errors(cluster)[:1]}")
    if missing := {height * 16 // 9 for height in LADDERS[-1]} - widths:
        cluster.add_violation("unpublished", f"the last run's renditions with the widths {missing} are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
