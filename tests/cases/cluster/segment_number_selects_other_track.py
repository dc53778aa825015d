"""A segment is published in another rendition, if its path with the number equals that rendition's name.

Promise: BR-1 (P1a) and docs/encoders.md ("`hd/init.mp4` and `hd/17.m4s` give `hd`").
Trigger: the tracks are `video` and `video-720`, and the numbers reach `video/720.m4s`, which takes 24 minutes. There is no fault.
Expected: each segment is published in its own track, with its own initialization section.
--control: the second track is called `video-720p`.
"""

import asyncio

from gateway_support import *

SECOND_TRACK = "video-720p" if IS_CONTROL else "video-720"
SEGMENTS = range(716, 728)


async def run_scenario(cluster) -> None:
    first = ScriptedEncoder(cluster, "hd", tracks=("video",), width=1920)
    second = ScriptedEncoder(cluster, "sd", tracks=(SECOND_TRACK,), width=1280, run_path=first.run_path)
    await first.send_inits()
    await second.send_inits()
    task = asyncio.create_task(first.send_segments(SEGMENTS))
    await asyncio.sleep(0.05)
    await second.send_segments(SEGMENTS)
    await task
    await cluster.wait_until_drained(10)
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    for encoder in (first, second):
        tags = await read_tags(cluster, encoder.tracks[0])
        if foreign := sorted({tag[:2] for tag in tags if tag[0] != encoder.run}):
            cluster.add_violation(
                "wrong track", f"track {encoder.tracks[0]} has fragments of the other rendition: {foreign}"
            )
        if lost := list_lost_segments(encoder, encoder.tracks[0], tags):
            cluster.add_violation(
                "lost", f"track {encoder.tracks[0]}: segments {lost} got 200 and are missing or incomplete"
            )


if __name__ == "__main__":
    run_case(run_scenario)
