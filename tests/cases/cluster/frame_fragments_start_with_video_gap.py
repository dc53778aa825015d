"""With one fragment per frame, a new stream's video starts with a gap, one number after its audio. No fault.

Trigger: the documented ffmpeg command with B-frames and `-frag_type every_frame`.
Expected: no gap.
--control: the documented fragment duration.
"""

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples, read_track
from support.runner import run_case

OPTIONS = (
    "-format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative -x264-params bframes=3:b-adapt=0"
)


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 9, OPTIONS + " -frag_type every_frame" * (not IS_CONTROL)))
    await cluster.wait_until_drained()
    for track in ("stream0", "stream1"):
        assert await count_published_samples(cluster, track)
    if gap_msns := [segment.msn for segment in await read_track(cluster, "stream0") if segment.is_gap]:
        cluster.add_violation("video gap", f"gap_msns={gap_msns}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
