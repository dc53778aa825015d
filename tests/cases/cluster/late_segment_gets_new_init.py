"""The last segment of the previous encoder run is published with the new run's initialization section.

Trigger: the encoder restarts with another resolution. The old run's last requests are overtaken by the new sections, as
happens when they all wait in the listen queue of a stalled gateway.
Expected: the late segment is published with the old section, or is refused or ignored.
--control: the last requests arrive before the new sections.
"""

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster) -> None:
    encoders = {"old": ScriptedEncoder(cluster, "old", width=320), "new": ScriptedEncoder(cluster, "new", width=640)}
    await encoders["old"].send_inits()
    await encoders["old"].send_segments(range(5 if IS_CONTROL else 4))
    await encoders["new"].send_inits()
    if not IS_CONTROL:
        log_event(
            f"the late requests got statuses {[await encoders['old'].send_segment(track, 4, is_paced=False) for track in ('video', 'audio')]}"
        )
    await encoders["new"].send_segments(range(5))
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
