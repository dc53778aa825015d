"""After 0.7 s of dropped frames, the gateway inserts a discontinuity before a segment without a key frame.

Trigger: the documented ffmpeg command with `-vsync vfr`, whose source drops 0.7 s of video once, or 1.3 s with `long`.
Expected: no discontinuity before a segment that does not decode alone.
--control: the source drops 0.3 s.
"""

import itertools
import sys

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import probe_frames, read_track, summarize_frames
from support.runner import run_case


async def run_scenario(cluster) -> None:
    end_s = 8.5 if IS_CONTROL else 9.5 if "long" in sys.argv else 8.9
    options = f"-vsync vfr -vf select='not(between(t,8.2,{end_s}))'"
    await wait_for_exit(start_dash_encoder(cluster, 16, options))
    await cluster.wait_until_drained()
    segments = await read_track(cluster, "stream0")
    log_event(f"{summarize_frames(segments)[0]}; {await cluster.get_gateway_counters()}")
    for previous, segment in itertools.pairwise(segments):
        if previous.discontinuity != segment.discontinuity and not probe_frames(segment)[0]:
            cluster.add_violation(
                "undecodable period start", f"msn={segment.msn} follows a discontinuity and has no key frame"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
