"""One spool file with a corrupt header leaves an unmarked hole, loses intact segments, or stops the stream.

Trigger: in an outage of the origins the gateway is restarted. One bit of the first byte of the file with the last video
fragment of segment 4 is flipped. `field=start_us` flips a bit of that header field's value, which stays valid JSON.
`fragments=1 tracks=video` sends one track with one fragment per segment.
Expected: every confirmed fragment is published once and in order, because the file has a copy of its header.
A failure is counted, unless `--allow-uncounted` is given.
--control: no bit is flipped.
"""

import sys

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster, log_gateway_counters, restart_gateway
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

FRAGMENT_COUNT = get_option("fragments", 6)


def corrupt_spool_file(cluster: GatewayCluster) -> None:
    for path in (cluster.get_data_directory("gateway-1") / "streams/final").glob("*.media"):
        content = bytearray(path.read_bytes())
        if b"<a:video:4:%d>" % (FRAGMENT_COUNT - 1) in content:
            field = get_option("field", "").encode()
            offset = content.index(b'"%s":' % field) + len(field) + 3 if field else 0
            content[offset] ^= not IS_CONTROL
            path.write_bytes(content)
            return
    raise RuntimeError("segment 4 is not in the spool")


async def run_scenario(cluster: GatewayCluster) -> None:
    tracks = tuple(get_option("tracks", "video,audio").split(","))
    encoder = ScriptedEncoder(cluster, tracks=tracks, fragment_count=FRAGMENT_COUNT)
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await encoder.send_segments(range(3, 8))
    cluster.kill_node("gateway-1")
    corrupt_spool_file(cluster)
    await restart_gateway(cluster)
    cluster.set_links(cluster.origins, cluster.origins)
    await encoder.send_segments(range(8, 16))
    await cluster.wait_until_drained(8)
    await log_gateway_counters(cluster)
    expected = [("a", segment, index) for segment in range(16) for index in range(FRAGMENT_COUNT)]
    for track in tracks:
        if await read_tags(cluster, track, fragment_count=FRAGMENT_COUNT) != expected:
            cluster.add_violation("lost", f"track {track}: a fragment is missing, repeated or out of order")
    if not IS_CONTROL and "--allow-uncounted" not in sys.argv and not await cluster.count_gateway_failures():
        cluster.add_violation("unreported", "livetier_gateway_failures_total has no failure for the corrupt file")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
