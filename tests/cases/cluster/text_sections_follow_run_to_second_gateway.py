"""CMAF subtitles and event tracks get 412 at a gateway that lacks their section.

Trigger: a named run sends its sections to one gateway, and its later segments to another.
Expected: the second gateway accepts the subtitles and the events, and they are published.
--control: the run stays on its gateway.
"""

from support.client import require_success
from support.environment import IS_CONTROL
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, parse_date_ranges
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_sample_fragment
from support.subtitles import IMSC_INIT, build_imsc_document, read_text_segments


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    for path, body in ("english/init.mp4", IMSC_INIT), ("scte35/init.mp4", EVENT_INIT):
        require_success(await cluster.upload_file(encoder.run_path, path, body), path)
    await encoder.send_segments(range(2))
    encoder.gateway = "gateway-1" if IS_CONTROL else "gateway-2"
    text = build_sample_fragment(4, 2, build_imsc_document(4, 6, "moved"))
    for path, body in (
        ("english/2.m4s", text),
        ("scte35/2.m4s", build_event_fragment(4, 2, [(5, build_splice_insert(7))])),
    ):
        response = await cluster.upload_file(encoder.run_path, path, body, encoder.gateway)
        if not response.is_success:
            cluster.add_violation("refused", f"{path}: {response.describe()}")
    await encoder.send_segments(range(2, 5))
    await end_stream(cluster)
    if b"moved" not in b"".join(await read_text_segments(cluster, "english")):
        cluster.add_violation("lost cue", "the document is in no segment")
    if not parse_date_ranges(await fetch_playlist(cluster, "video")):
        cluster.add_violation("lost event", "the playlist has no date range")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
