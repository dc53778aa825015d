"""One spool file with a corrupt header leaves an unmarked hole, loses intact segments, or stops the stream.

Promise: EN-4 (a loss in one track gives a gap or a discontinuity), EN-8, EN-9, EN-12 (each failure is counted).
Trigger: in an outage of the origins the gateway is restarted. One bit of the first byte of the file with the last video
fragment of segment 4 is flipped. `fragments=1 tracks=video` sends one track with one fragment per segment.
Expected: at most segments 4 and 5 are lost, a discontinuity or gap marks the missing media, and a failure is counted.
--control: the bit is flipped in the payload of the same file.
"""

import asyncio
import itertools

from audit_support import LINK_SILENT
from gateway_support import *
from spoolleads_support import *

FRAGMENT_COUNT = get_option("fragments", 6)


def corrupt_spool_file(cluster) -> None:
    for path in (cluster.get_data_directory("gateway-1") / "streams/final").glob("*.media"):
        content = bytearray(path.read_bytes())
        if b"<a:video:4:%d>" % (FRAGMENT_COUNT - 1) in content:
            content[-1 if IS_CONTROL else 0] ^= 1
            path.write_bytes(content)
            return
    raise RuntimeError("segment 4 is not in the spool")


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(
        cluster, tracks=tuple(get_option("tracks", "video,audio").split(",")), fragment_count=FRAGMENT_COUNT
    )
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    await asyncio.sleep(0.3)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await encoder.send_segments(range(3, 8))
    cluster.kill_node("gateway-1")
    corrupt_spool_file(cluster)
    await restart_gateway(cluster)
    cluster.set_links(cluster.origins, cluster.origins)
    await encoder.send_segments(range(8, 16))
    await cluster.wait_until_drained(8)
    await log_gateway_counters(cluster)
    segments = await read_track(cluster, "video")
    log_event(f"video: {format_segments(segments, FRAGMENT_COUNT)}")
    for previous, segment in itertools.pairwise(segments):
        if previous.is_gap or segment.is_gap or previous.discontinuity != segment.discontinuity:
            continue
        (_, number, index), (_, next_number, next_index) = previous.list_tags()[-1], segment.list_tags()[0]
        if FRAGMENT_COUNT * next_number + next_index != FRAGMENT_COUNT * number + index + 1:
            cluster.add_violation(
                "hole", f"fragment {number}.{index} is followed by {next_number}.{next_index} without a discontinuity"
            )
    if lost := [
        number
        for number in list_lost_segments(encoder, "video", [tag for segment in segments for tag in segment.list_tags()])
        if number not in (4, 5)
    ]:
        cluster.add_violation("lost", f"the intact segments {lost} got 200 and were not published")
    if not await cluster.count_gateway_failures():
        cluster.add_violation("unreported", "livetier_gateway_failures_total has no failure for the lost part")


if __name__ == "__main__":
    run_case(run_scenario)
