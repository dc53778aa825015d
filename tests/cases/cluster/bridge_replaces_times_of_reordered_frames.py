"""The bridge's corrections of timestamps damage video with B-frames from a sender that states only presentation times.

Trigger: `scheme=rtmp` has no composition offsets, and `scheme=srt` no DTS. The encoder uses no B-frames in a fast scene, and three
after it. With `scenes=0 step_s=-5`, it always uses them, and all timestamps from 6.1 s on are shifted.
Expected: no timestamp is replaced, and the video has every frame and the duration of the audio within 1 s.
--control: the sender states decode times.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster
from support.rtmp import VIDEO_TAG, RtmpSender, parse_flv
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S, FRAME_RATE, VIDEO_PID, STEP_TIME_S = 12, 25, 0x100, 6.1
SCHEME, STEP_S = get_option("scheme", "rtmp"), get_option("step_s", 0.0)
SCENE_FILTER = ",scroll=h=0.13:enable='lt(mod(n,50),20)'" * get_option("scenes", 1)
VIDEO_OPTIONS = f"-preset veryfast -bf 3 -b_strategy {get_option('scenes', 1)} -pes_payload_size 0"


def send_feed(cluster: GatewayCluster):
    data = encode_feed("flv" if SCHEME == "rtmp" else "mpegts", DURATION_S, SCENE_FILTER, VIDEO_OPTIONS)
    bridge = start_bridge(cluster, SCHEME)
    if SCHEME == "rtmp":
        tags = parse_flv(data)
        for tag in tags:
            if tag.kind == VIDEO_TAG and tag.is_frame and not IS_CONTROL:
                tag.timestamp_ms += int.from_bytes(tag.payload[2:5], "big", signed=True)
                tag.payload = tag.payload[:2] + bytes(3) + tag.payload[5:]
            tag.timestamp_ms += round(1000 * STEP_S) * (tag.send_time_s >= STEP_TIME_S)
        RtmpSender(BRIDGE_PORT).send_tags(tags)
    else:
        packets = parse_transport_stream(data)
        for packet in packets:
            if len(offsets := packet.list_timestamp_offsets()) == 2 and not IS_CONTROL:
                packet.data[offsets[0] - 2] &= 0xBF
                packet.data[offsets[0]] &= 0xEF
                packet.data[offsets[1] : offsets[1] + 5] = b"\xff" * 5
            packet.shift_timestamps(STEP_S * (packet.send_time_s >= STEP_TIME_S))
        send_srt(BRIDGE_PORT, packets)
    return bridge


def run_scenario(cluster: GatewayCluster) -> None:
    bridge = send_feed(cluster)
    tracks = read_bridged_tracks(bridge)
    video, audio, log = tracks["video"], tracks["audio"], bridge.read_log()
    if (frame_count := video.count_decoded_frames()) != FRAME_RATE * DURATION_S or "is replaced" in log:
        cluster.add_violation("replaced", f"{frame_count} frames, {log.count('is replaced')} replaced timestamps")
    if abs(video.duration_s - audio.duration_s) > 1:
        cluster.add_violation("stretched", f"video has {video.duration_s:.1f} s, and audio {audio.duration_s:.1f} s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
