"""A gateway that has never seen a stream's definition confirms media of another codec, which is never published.

Trigger: gateway-1 has created the stream. During an outage of the origins, an encoder starts at gateway-2, and sends audio in the
track `video`. With `codec=hvc1` it sends HEVC there.
Expected: each request gets an error status, or its fragments are published in another track. With `--allow-recording`
they may be only recorded.
--control: there is no outage.
"""

import sys

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, get_option
from support.gateway import GatewayCluster
from support.published import list_lost_segments, list_track_names, read_track
from support.recordings import fetch_cluster_recordings, list_recorded_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_codec_init


async def run_scenario(cluster) -> None:
    first, second = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b", gateway="gateway-2")
    await first.send_inits()
    await first.send_segments(range(3))
    await cluster.wait_until_drained()
    if not IS_CONTROL:
        cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    for track, codec in (("video", get_option("codec", "Opus")), ("audio", "Opus")):
        await cluster.upload_file(second.run_path, f"{track}/init.mp4", build_codec_init(codec), "gateway-2")
    await second.send_segments(range(4))
    cluster.set_links(cluster.origins, cluster.origins)
    await cluster.wait_until_drained()
    tags = []
    for track in await list_track_names(cluster):
        segments = [segment for segment in await read_track(cluster, track) if b"<b:video:" in segment.body]
        tags += [tag for segment in segments for tag in segment.list_tags()]
        if segments and track in first.tracks:
            cluster.add_violation("codec", f"track {track} has the second encoder's samples of the track video")
    if "--allow-recording" in sys.argv:
        tags = list_recorded_tags(fetch_cluster_recordings(cluster, "video"))
    if lost := list_lost_segments(second, "video", tags):
        cluster.add_violation("lost", f"track video: segments {lost} got 200 and are missing")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
