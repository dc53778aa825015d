"""One flipped bit in a spool file loses all the intact fragments of that file, in every track.

Promise: fragments that got 200 in an outage are published afterwards, also after a gateway crash.
Trigger: while the origins have no quorum, an encoder that had buffered sends 20 s of three tracks at once. The gateway restarts, and
one bit in the sample data of one fragment is flipped.
Expected: every other fragment that got 200 is recorded.
--control: no bit is flipped.
"""

import asyncio

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster, restart_gateway
from support.recordings import fetch_cluster_recordings, list_recorded_tags
from support.runner import run_case
from support.scripted_encoder import TAG_PATTERN, ScriptedEncoder

CORRUPT_FRAGMENT = ("sd", 7, 5)
SPOOLED_SEGMENTS = range(3, 13)


def flip_bit(cluster: GatewayCluster) -> None:
    tag = "<a:{}:{}:{}>".format(*CORRUPT_FRAGMENT).encode()
    for path in (cluster.get_data_directory("gateway-1") / "streams/final").glob("*.media"):
        content = bytearray(path.read_bytes())
        if tag in content:
            content[content.index(tag) + 100] ^= not IS_CONTROL
            path.write_bytes(content)
            log_event(f"{path.name} has {len(TAG_PATTERN.findall(content))} fragments")
            return
    raise RuntimeError(f"{tag} is not in the spool")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, tracks=("hd", "sd", "audio"), run_path="final/run=a")
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(3)
    await asyncio.gather(
        *(encoder.send_segment(track, segment, False) for segment in SPOOLED_SEGMENTS for track in encoder.tracks)
    )
    cluster.kill_node("gateway-1")
    flip_bit(cluster)
    await restart_gateway(cluster)
    cluster.set_links(cluster.origins, cluster.origins)
    await encoder.send_segments(range(SPOOLED_SEGMENTS.stop, SPOOLED_SEGMENTS.stop + 5))
    if not await cluster.wait_until_drained(20):
        raise RuntimeError("the spool has not drained")
    for track in encoder.tracks:
        recorded = set(list_recorded_tags(await asyncio.to_thread(fetch_cluster_recordings, cluster, track)))
        missing = [
            (segment, index)
            for segment in encoder.list_confirmed(track)
            for index in range(6)
            if ("a", segment, index) not in recorded and (track, segment, index) != CORRUPT_FRAGMENT
        ]
        if missing:
            cluster.add_violation(
                "lost", f"{track}: {len(missing)} intact fragments, from {missing[0]} to {missing[-1]}"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
