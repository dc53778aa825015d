"""A request of the previous run that arrives just when the new run reaches its timestamps gets the new run's section.

Trigger: an encoder restarts after 8 s with another resolution. Its last video request is delayed by those 8 s. That request has
the path, the timestamps and the arrival time of the new run's own, and differs only in its sample data.
Expected: the late segment is published with the old section, or is refused.
--control: the request is delayed by 4 s.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    encoders = {"old": ScriptedEncoder(cluster, "old", width=320), "new": ScriptedEncoder(cluster, "new", width=640)}
    await encoders["old"].send_inits()
    await encoders["old"].send_segments(range(4), is_omitted=lambda track, segment: (track, segment) == ("video", 3))
    await encoders["new"].send_inits()
    task = asyncio.create_task(encoders["new"].send_segments(range(7)))
    await asyncio.sleep(1.9 if IS_CONTROL else 5.9)
    log_event(f"the late request got status {await encoders['old'].send_segment('video', 3, is_paced=False)}")
    await task
    await cluster.wait_until_drained(10)
    segments = await read_track(cluster, "video")
    log_event(format_segments(segments))
    for segment in segments:
        for run in {tag[0] for tag in segment.list_tags()}:
            if segment.init != encoders[run].inits["video"]:
                cluster.add_violation(
                    "wrong init", f"segment {segment.msn} has media of the {run} run and the other run's EXT-X-MAP"
                )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
