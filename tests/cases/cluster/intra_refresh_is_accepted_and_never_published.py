"""Video with periodic intra refresh is confirmed and never published, and no error names the cause.

Promise: the bridge publishes its input or logs why it cannot, and a gateway reports video without key frames as
`missing_key_frame` (docs/encoders.md).
Trigger: an SRT sender connects 1 s after its encoder's start, and sends for 49 s. Its H.264 has an intra refresh every
2 s, and no further IDR picture.
Expected: the video is published, or the sender is disconnected with a logged cause, or `livetier status` reports a
problem of the stream, or a warning of the bridge names key frames.
--control: the video has an IDR picture every 2 s.
"""

from concurrent.futures import ThreadPoolExecutor

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, get_duration_s, is_clear_refusal, read_bridged_tracks, start_bridge
from support.deployment import CONFIG_ARGUMENTS
from support.environment import IS_CONTROL, wait_until_blocking
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt


def find_violations(cluster):
    options = f"-pes_payload_size 0 -tune zerolatency -x264-params intra-refresh={int(not IS_CONTROL)}"
    packets = [
        packet
        for packet in parse_transport_stream(encode_feed("mpegts", 50, options=options))
        if packet.send_time_s > 1
    ]
    bridge = start_bridge(cluster, "srt")

    def has_status_problem() -> bool:
        lines = cluster.run_command("status", *CONFIG_ARGUMENTS, is_checked=False).stdout.splitlines()
        problems = [line for line in lines if line.startswith("Problem") and "final" in line]
        print("\n".join(problems), end="\n" * bool(problems))
        return bool(problems)

    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_srt, BRIDGE_PORT, packets)
        is_reported = wait_until_blocking(has_status_problem, 48)
        stayed_connected = sender.result()
    duration_s = get_duration_s(read_bridged_tracks(bridge), "video")
    is_reported |= any("key frame" in line for line in bridge.list_problems()) or is_clear_refusal(
        bridge, stayed_connected
    )
    if duration_s < 10 and not is_reported:
        yield f"video: {duration_s:.1f} s of 49 s are published, and neither `livetier status` nor the bridge names the cause"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
