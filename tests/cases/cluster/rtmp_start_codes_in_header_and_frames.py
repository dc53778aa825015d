"""An RTMP sender whose sequence header and frames all have start codes (Annex B) gets no decodable video.

Trigger: the sequence header has the SPS and the PPS after start codes, in place of a configuration record, and so have the
frames. `start_code_bytes=3` selects short start codes. `--ladder` transcodes.
Expected: every frame is published and decodes.
--control: the messages are unchanged.
"""

import sys

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import count_frames, encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv, split_nal_units
from support.runner import run_case

DURATION_S, FRAME_RATE = 8, 25
START_CODE = b"\0\0\0\x01"[-get_option("start_code_bytes", 4) :]


def list_parameter_sets(record: bytes) -> list[bytes]:
    end = 8 + int.from_bytes(record[6:8], "big")
    return [record[8:end], record[end + 3 : end + 3 + int.from_bytes(record[end + 1 : end + 3], "big")]]


def run_scenario(cluster: GatewayCluster) -> None:
    tags = parse_flv(encode_feed("flv", DURATION_S))
    for tag in tags:
        if tag.kind == VIDEO_TAG and tag.payload[1] < 2 and not IS_CONTROL:
            units = (
                [unit[4:] for unit in split_nal_units(tag)] if tag.is_frame else list_parameter_sets(tag.payload[5:])
            )
            tag.payload = tag.payload[:5] + b"".join(START_CODE + unit for unit in units)
    bridge = start_bridge(cluster, "rtmp", *["--ladder", "90:200"] * ("--ladder" in sys.argv))
    RtmpSender(BRIDGE_PORT).send_tags(tags)
    frame_count = count_frames(read_bridged_tracks(bridge), "video")
    if frame_count != DURATION_S * FRAME_RATE:
        cluster.add_violation("undecodable", f"{frame_count} of {DURATION_S * FRAME_RATE} frames decode")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
