"""After an outage, the origins discard the spooled cues that are over 5 minutes old before they have selected their run.

Promise: after an outage the cues keep their times, and a jump of the gateway's clock changes nothing.
Trigger: a run starts while the origins are down, and the gateway's wall clock then jumps forward by 10 minutes, which makes it
report that age for the cues. It needs `faketime`.
Expected: the run's video is published from its start, with every cue.
--long: no jump. The outage lasts 340 s, so this form takes 6 minutes.
--control: no jump, and a short outage.
"""

import sys

from support.client import require_success
from support.environment import IS_CONTROL, find_faketime_library
from support.gateway import GatewayCluster, restart_gateway
from support.published import end_stream, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cues

IS_LONG = "--long" in sys.argv and not IS_CONTROL
SPOOLED_COUNT = 170 if IS_LONG else 5


async def send_segments(encoder: ScriptedEncoder, segments) -> None:
    for segment in segments:
        body = build_webvtt([(2 * segment + 0.7, 2 * segment + 1.5, f"cue-{segment}")])
        require_success(await encoder.cluster.upload_file(encoder.run_path, "english.vtt", body), "a cue")
        await encoder.send_segments([segment])


async def run_scenario(cluster: GatewayCluster) -> None:
    offset_path = cluster.directory / "clock-offset"
    offset_path.write_text("+0")
    cluster.node_environments["gateway-1"] = {
        "LD_PRELOAD": find_faketime_library(),
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    await restart_gateway(cluster)
    for origin in cluster.origins:
        cluster.kill_node(origin)
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    await send_segments(encoder, range(SPOOLED_COUNT))
    offset_path.write_text("+0" if IS_CONTROL or IS_LONG else "+600")
    await send_segments(encoder, [SPOOLED_COUNT])
    for origin in cluster.origins:
        cluster.start_node(origin)
    segment_count = SPOOLED_COUNT + 5
    await send_segments(encoder, range(SPOOLED_COUNT + 1, segment_count))
    await end_stream(cluster)
    if len(segments := await read_track(cluster, "video")) != segment_count:
        raise RuntimeError(f"the video has {len(segments)} segments, expected {segment_count}")
    texts = {text for _, _, text in await read_cues(cluster, "english")}
    if lost := [segment for segment in range(segment_count) if f"cue-{segment}" not in texts]:
        cluster.add_violation("lost cues", f"the cues of the segments {lost} got 200, and are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
