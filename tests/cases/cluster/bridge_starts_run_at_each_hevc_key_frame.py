"""An HEVC encoder that adapts its picture parameter set to each GOP gets a new run, and a discontinuity, at most key frames.

Trigger: x265 with `opt-qp-pps=1` and a changing picture sends MPEG-TS by SRT. The size and the profile never change.
Expected: one period, in which every frame is decodable.
--control: `opt-qp-pps=0`.
"""

import time

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S = 16


def run_scenario(cluster: GatewayCluster) -> None:
    parameters = f"log-level=none:pools=1:keyint=50:min-keyint=50:repeat-headers=1:opt-qp-pps={int(not IS_CONTROL)}"
    noise = r",noise=alls=80:allf=t:enable=lt(mod(t\,6)\,3)"
    feed = encode_feed("mpegts", DURATION_S, noise, f"-c:v libx265 -x265-params {parameters}")
    bridge = start_bridge(cluster, "srt")
    send_srt(BRIDGE_PORT, parse_transport_stream(feed))
    time.sleep(4)
    tracks = read_bridged_tracks(bridge)
    frame_count, period_count = count_frames(tracks, "video"), len(tracks["video"].periods)
    log_event(f"{frame_count} of {25 * DURATION_S} frames are decodable, in {period_count} periods")
    if frame_count < 25 * DURATION_S or period_count > 1:
        cluster.add_violation("runs", f"{frame_count} decodable frames in {period_count} periods")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
