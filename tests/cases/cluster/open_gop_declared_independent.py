"""libx265 uses open GOPs by default, so the leading pictures of a segment depend on the previous segment.

Expected: EXT-X-INDEPENDENT-SEGMENTS and startWithSAP="1" only if every segment decodes fully by itself, or else a
gateway error. --control sets open-gop=0.
"""

import re

from support.boxes import list_boxes
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import VIDEO_SOURCE, count_decoded_frames, encode_track
from support.gateway import GatewayCluster, list_gateway_errors, upload_chunks
from support.published import fetch_text, read_track
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    parameters = f"log-level=none:pools=1:scenecut=0:open-gop={int(not IS_CONTROL)}"
    init, fragments = encode_track(
        f"{VIDEO_SOURCE} -c:v libx265 -preset ultrafast -x265-params {parameters} -g 60 -tag:v hvc1",
        10,
        movflags="+frag_keyframe",
    )
    log_event(f"upload status: {await upload_chunks(cluster, 'video.cmfv', [init, *fragments], 1 / 6)}")
    await cluster.wait_until_drained()
    counts = [
        (
            count_decoded_frames(segment.init + segment.body),
            sum(int.from_bytes(trun[4:8], "big") for trun in list_boxes(segment.body, b"trun")),
        )
        for segment in await read_track(cluster, "video")
    ]
    documents = await fetch_text(cluster, "master.m3u8") + await fetch_text(cluster, "manifest.mpd")
    claims = re.findall(r'#EXT-X-INDEPENDENT-SEGMENTS|startWithSAP="1"', documents)
    if claims and any(decoded < total for decoded, total in counts) and not list_gateway_errors(cluster):
        cluster.add_violation("independent", f"{claims}, but (decoded frames, samples) of the segments are {counts}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
