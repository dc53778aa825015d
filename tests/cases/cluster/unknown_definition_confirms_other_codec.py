"""A gateway that has never seen a stream's definition confirms media of another codec, and discards it later.

Promise: EN-8 (spooled parts are published), EN-13 (incompatible media gets 409).
Trigger: gateway-1 has created the stream. During an outage of the origins, an encoder starts at gateway-2, and sends audio in the
track `video`.
Expected: each request gets an error status, or its fragments are recorded. None is published in the video track.
--control: there is no outage.
"""

from audit_support import LINK_SILENT
from gateway_support import *
from recordings import fetch_cluster_recordings, list_recorded_tags


async def run_scenario(cluster) -> None:
    first, second = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await first.send_inits()
    await first.send_segments(range(3))
    await cluster.wait_until_drained()
    if not IS_CONTROL:
        cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    for track in second.tracks:
        await cluster.upload_file(second.run_path, f"{track}/init.mp4", build_init("audio"), "gateway-2")
    await second.send_segments(range(4))
    cluster.set_links(cluster.origins, cluster.origins)
    await cluster.wait_until_drained()
    if any(run == "b" for run, _, _ in await read_tags(cluster, "video")):
        cluster.add_violation("codec", "track video has audio samples")
    if lost := list_lost_segments(second, "video", list_recorded_tags(fetch_cluster_recordings(cluster, "video"))):
        cluster.add_violation("lost", f"track video: segments {lost} got 200 and are not recorded")


if __name__ == "__main__":
    run_case(run_scenario, gateway_count=2)
