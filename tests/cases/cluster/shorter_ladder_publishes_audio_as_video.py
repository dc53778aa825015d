"""ffmpeg restarts with one video rendition fewer, and its audio is published in a video track.

Promise: P2b.
Trigger: the documented command runs with two video renditions and audio (stream0, stream1, stream2). It stops, and
restarts at once with one rendition, so that stream1 is now the audio. No fault.
Expected: the video track stream1 contains only H.264 samples.
`--control` restarts with the same ladder.
"""

import asyncio

from support.boxes import find_box, iterate_boxes
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import read_track
from support.runner import run_case

TWO_RENDITIONS = "-map 0:v -map 0:v -map 0:a"
OPTIONS = "-format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative"


def is_h264(data: bytes) -> bool:
    """Returns whether `data` is a sequence of length-prefixed NAL units."""
    offset = 0
    while offset < len(data):
        offset += 4 + int.from_bytes(data[offset : offset + 4], "big")
    return offset == len(data)


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 12, OPTIONS, maps=TWO_RENDITIONS))
    maps = TWO_RENDITIONS if IS_CONTROL else "-map 0:v -map 0:a"
    await wait_for_exit(start_dash_encoder(cluster, 20, OPTIONS, maps=maps))
    await asyncio.sleep(3)
    await cluster.wait_until_drained()
    for track in ("stream0", "stream1"):
        words = []
        for segment in await read_track(cluster, track):
            if segment.is_gap:
                words.append("gap")
                continue
            assert b"vide" in find_box(segment.init, "moov/trak/mdia/hdlr")
            is_video = all(is_h264(content) for kind, content in iterate_boxes(segment.body) if kind == "mdat")
            words.append("h264" if is_video else "AAC")
            if not is_video:
                cluster.add_violation("wrong media", f"msn={segment.msn} of the video track {track} contains audio")
        log_event(f"{track}: {' '.join(words)}")
    log_event(f"counters: {await cluster.get_gateway_counters()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
