"""After a new PMT version moves the tracks to other PIDs, the bridge discards all input and logs nothing.

Promise: the bridge publishes SRT input, and unusable input disconnects the sender and logs the cause.
Trigger: 10 s into one SRT connection, PMT version 1 moves the same codecs from PIDs 0x100 and 0x101 to 0x200 and 0x201,
as when a relay switches to a backup encoder.
Expected: the later 20 s are published, apart from 4 s for a new probe. Or the sender is disconnected with a logged cause.
--control: PMT version 1 has the same PIDs.
"""

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import encode_feed, get_duration_s, is_clear_refusal, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt


def find_violations(cluster):
    options = f"-pes_payload_size 0 -output_ts_offset 10.1 -tables_version 1 -mpegts_start_pid {0x100 if IS_CONTROL else 0x200}"
    packets = parse_transport_stream(encode_feed("mpegts", 10, options="-pes_payload_size 0"))
    packets += parse_transport_stream(encode_feed("mpegts", 20, options=options), 10.1)
    bridge = start_bridge(cluster, "srt")
    stayed_connected = send_srt(BRIDGE_PORT, packets)
    tracks = read_bridged_tracks(bridge)
    if is_clear_refusal(bridge, stayed_connected):
        return
    for kind in ("video", "audio"):
        if (duration_s := get_duration_s(tracks, kind)) < 26:
            yield f"{kind}: {duration_s:.1f} s of 30 s are published, and the sender stayed connected"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
