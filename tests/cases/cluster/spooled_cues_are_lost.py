"""After an outage of the origins, the gateway's video backlog overtakes its spooled subtitles, which then count as late.

Promise: a cue that arrives before the video of its start is displayed at its own time (docs/subtitles.md).
Trigger: the origins are paused for 12 segments. Each segment's cues get 200 before its video is sent.
Expected: every cue is in the text segment of its own video.
--control: the origins are not paused.
"""

import re

from cmaf_support import fetch_playlist, fetch_text
from gateway_support import IS_CONTROL, SEGMENT_DURATION_S, GatewayCluster, ScriptedEncoder, run_case

SEGMENT_COUNT = 14
FIRST_SPOOLED_SEGMENT = 2
CUES_PER_SEGMENT = 4


async def send_cues(encoder: ScriptedEncoder, segment: int) -> None:
    for index in range(CUES_PER_SEGMENT):
        start_s = (segment + index / CUES_PER_SEGMENT) * SEGMENT_DURATION_S + 0.1
        body = f"WEBVTT\n\n00:{start_s:06.3f} --> 00:{start_s + 0.2:06.3f}\ncue-{segment}-{index}\n"
        response = await encoder.cluster.upload_file(encoder.run_path, "english.vtt", body.encode())
        if not response.is_success:
            raise RuntimeError(f"cue {index} of segment {segment}: {response.describe()}")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    paused_origins = [] if IS_CONTROL else cluster.origins
    await encoder.send_inits()
    for segment in range(SEGMENT_COUNT):
        if segment == FIRST_SPOOLED_SEGMENT:
            for origin in paused_origins:
                cluster.pause_node(origin)
        await send_cues(encoder, segment)
        await encoder.send_segments([segment])
    for origin in paused_origins:
        cluster.resume_node(origin)
    await cluster.wait_until_ready(cluster.origins)
    await cluster.wait_until_drained()
    response = await cluster.send_to_origin("/v1/streams/final/end", "POST")
    if not response.is_success:
        raise RuntimeError(f"end: {response.describe()}")

    directory = re.findall(r'URI="([^"]+/english/)', await fetch_text(cluster, "dvr.m3u8"))[0]
    names = re.findall(r"^[^#].*\.vtt$", await fetch_playlist(cluster, "english"), re.MULTILINE)
    if len(names) != SEGMENT_COUNT:
        raise RuntimeError(f"the text playlist has {len(names)} segments, expected {SEGMENT_COUNT}")
    for segment, name in enumerate(names):
        cues = re.findall(r"cue-\d+-\d+", await fetch_text(cluster, directory + name))
        expected_cues = [f"cue-{segment}-{index}" for index in range(CUES_PER_SEGMENT)]
        if list(dict.fromkeys(cues)) != expected_cues:
            cluster.add_violation("lost cues", f"segment {segment} has {cues}, expected {expected_cues}")


if __name__ == "__main__":
    run_case(run_scenario)
