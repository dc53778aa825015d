"""After an RTMP sender's timestamps step back, the stream freezes until they reach their previous maximum.

Promise: the bridge publishes RTMP input, and unusable input disconnects the sender and is logged.
Trigger: 10 s into one connection, the timestamps of both tracks restart at 0, as after a reset of a camera behind a relay.
Expected: the later 14 s are published with their durations, after a discontinuity if necessary. Or the sender is
disconnected with a logged cause.
--control: the timestamps continue.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, get_duration_s, is_clear_refusal, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.rtmp import RtmpSender, parse_flv
from support.runner import run_case

STEP_TIME_S, DURATION_S = 10, 24


def find_violations(cluster):
    tags = parse_flv(encode_feed("flv", DURATION_S))
    for tag in tags:
        if tag.send_time_s >= STEP_TIME_S and not IS_CONTROL:
            tag.timestamp_ms -= STEP_TIME_S * 1000
    bridge = start_bridge(cluster, "rtmp")
    stayed_connected = RtmpSender(BRIDGE_PORT).send_tags(tags)
    tracks = read_bridged_tracks(bridge)
    if is_clear_refusal(bridge, stayed_connected):
        return
    for kind in ("video", "audio"):
        if (duration_s := get_duration_s(tracks, kind)) < DURATION_S - 2.5:
            yield f"{kind}: {duration_s:.1f} s of {DURATION_S} s are published"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
