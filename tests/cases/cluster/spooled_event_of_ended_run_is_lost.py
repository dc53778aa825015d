"""An event track's SCTE-35 message is never signalled if its run and the next one are both spooled.

Promise: an event of an event track is signalled at its presentation time (docs/events.md).
Trigger: the origins are paused while two runs of 8 s follow each other. Each has a splice at 6 s, which gets 200 before its video.
Expected: the video playlist has two date ranges.
--control: the origins are not paused.
"""

import asyncio
import base64
import struct

from support.boxes import build_box
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import fetch_playlist
from support.runner import run_case
from support.scripted_encoder import TIMESCALE, ScriptedEncoder

SPLICE_INSERT = base64.b64decode("/DAgAAAAAAAAAP/wDwUAAAABf//+AA27oAABAAAAANwB3tE=")
RUN_NAMES = ("a", "b")


def build_event_init() -> bytes:
    entry = build_box(b"evte", bytes(6), b"\0\1")
    media = build_box(
        b"mdia",
        build_box(b"mdhd", bytes(12), struct.pack(">IIHH", TIMESCALE, 0, 0x55C4, 0)),
        build_box(b"hdlr", bytes(8), b"meta", bytes(13)),
        build_box(b"minf", build_box(b"stbl", build_box(b"stsd", struct.pack(">II", 0, 1), entry))),
    )
    extends = build_box(b"mvex", build_box(b"trex", struct.pack(">6I", 0, 1, 1, 0, 0, 0)))
    return build_box(b"ftyp", b"cmfc", bytes(4)) + build_box(b"moov", build_box(b"trak", media), extends)


def build_event_fragment(start_s: int) -> bytes:
    header = struct.pack(">IIqII", 0, 0, 0, 10 * TIMESCALE, 1)
    sample = build_box(b"emib", header, b"urn:scte:scte35:2013:bin\0\0", SPLICE_INSERT)

    def build_moof(data_offset: int) -> bytes:
        traf = build_box(
            b"traf",
            build_box(b"tfhd", struct.pack(">II", 0x20000, 1)),
            build_box(b"tfdt", struct.pack(">IQ", 1 << 24, start_s * TIMESCALE)),
            build_box(b"trun", struct.pack(">5I", 0x301, 1, data_offset, 2 * TIMESCALE, len(sample))),
        )
        return build_box(b"moof", build_box(b"mfhd", bytes(8)), traf)

    return build_moof(len(build_moof(0)) + 8) + build_box(b"mdat", sample)


async def send_run(cluster: GatewayCluster, run: str) -> None:
    encoder = ScriptedEncoder(cluster, run, run_path=f"final/run={run}")
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    for path, body in ("scte35/init.mp4", build_event_init()), ("scte35/3.m4s", build_event_fragment(6)):
        response = await cluster.upload_file(encoder.run_path, path, body)
        if not response.is_success:
            raise RuntimeError(f"{path} of run {run}: {response.describe()}")
    await encoder.send_segments([3])


async def run_scenario(cluster: GatewayCluster) -> None:
    paused_origins = [] if IS_CONTROL else cluster.origins
    for origin in paused_origins:
        cluster.pause_node(origin)
    for run in RUN_NAMES:
        await send_run(cluster, run)
        await asyncio.sleep(3)
    for origin in paused_origins:
        cluster.resume_node(origin)
    await cluster.wait_until_ready(cluster.origins)
    await cluster.wait_until_drained()
    await cluster.send_to_origin("/v1/streams/final/end", "POST")
    event_count = (await fetch_playlist(cluster, "video")).count("#EXT-X-DATERANGE:")
    if event_count != len(RUN_NAMES):
        cluster.add_violation("lost event", f"the playlist has {event_count} date ranges, expected {len(RUN_NAMES)}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
