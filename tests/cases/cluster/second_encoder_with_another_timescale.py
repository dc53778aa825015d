"""A second encoder with another frame rate displaces a healthy encoder, and is published with the first one's section.

Trigger: ffmpeg publishes 25 frames a second (timescale 12800). 3 to 5 s later, a second ffmpeg sends 30 frames a second
(timescale 15360) to the same name. Three streams cover three delays. No fault.
Expected: each stream has all 1,000 frames of the first encoder, and none of the second.
`--control` gives the second encoder 25 frames a second.
"""

import asyncio

from support.boxes import find_box, iterate_boxes
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import H264_OPTIONS, start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import read_track
from support.runner import run_case

DURATION_S = 40
# Each encoder marks its frames: only the second one starts them with an access unit delimiter.
FIRST_OPTIONS = "-r 25 -g 50"
SECOND_OPTIONS = f"-s 128x72 -x264-params aud=1 {FIRST_OPTIONS if IS_CONTROL else ''}"
ACCESS_UNIT_DELIMITER = b"\0\0\0\2\x09"


async def check_stream(cluster: GatewayCluster, delay_s: float) -> None:
    stream = f"delay-{delay_s * 1000:.0f}"
    first = start_dash_encoder(cluster, DURATION_S, FIRST_OPTIONS, stream, video_options=H264_OPTIONS)
    await asyncio.sleep(delay_s)
    await wait_for_exit(start_dash_encoder(cluster, DURATION_S - delay_s - 4, SECOND_OPTIONS, stream))
    await wait_for_exit(first)
    await asyncio.sleep(3)
    words, frame_count, foreign_msns = [], 0, []
    for segment in await read_track(cluster, "stream0", stream):
        if segment.is_gap:
            words.append("gap")
            continue
        is_second = find_box(segment.body, "mdat").startswith(ACCESS_UNIT_DELIMITER)
        width = int.from_bytes(segment.init[segment.init.rindex(b"avc1") + 28 :][:2], "big")
        words.append(f"{'second' if is_second else 'first'}/{width}")
        if is_second:
            foreign_msns.append(segment.msn)
        else:
            moofs = [content for kind, content in iterate_boxes(segment.body) if kind == "moof"]
            frame_count += sum(int.from_bytes(find_box(moof, "traf/trun")[4:8], "big") for moof in moofs)
    log_event(f"{stream} (encoder/width of the section): {' '.join(words)}")
    if foreign_msns or frame_count < 25 * DURATION_S:
        cluster.add_violation(
            "wrong media",
            f"{stream} has frame_count={frame_count} of the first encoder, and the second one's media in msns={foreign_msns}",
        )


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(*(check_stream(cluster, delay_s) for delay_s in (3.0, 4.0, 5.0)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
