"""An event track replaces the section of a subtitle track whose path differs only in the extension.

Promise: a gateway answers 200 once the cues are durable (docs/subtitles.md), an event track's SCTE-35 is signalled
(docs/events.md), and tracks may differ only in their extensions (docs/encoders.md).
Trigger: one run uploads `news/init.cmft` (wvtt) and then `news/init.cmfm` (evte), and their segments as `news/N.cmft` and `news/N.cmfm`.
Expected: every cue and the event that got 200 are published.
--control: the event track is in the directory `markers`.
`order=events_first` uploads the sections in the other order.
"""

import asyncio
import json
import re
import struct

from support.boxes import build_box, build_track_init
from support.environment import IS_CONTROL, get_option, log_event
from support.events import EVENT_INIT, build_splice_insert
from support.gateway import GatewayCluster
from support.published import fetch_playlist, fetch_text
from support.runner import run_case
from support.scripted_encoder import TIMESCALE, ScriptedEncoder, build_sample_fragment

SEGMENT_COUNT = 5


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    event_directory = "markers" if IS_CONTROL else "news"
    statuses = {}

    async def upload_file(path: str, body: bytes) -> None:
        statuses[path] = (await cluster.upload_file(encoder.run_path, path, body)).status

    sections = [
        (
            "news/init.cmft",
            build_track_init(b"text", build_box(b"wvtt", bytes(6), b"\0\1", build_box(b"vttC", b"WEBVTT")), TIMESCALE),
        ),
        (f"{event_directory}/init.cmfm", EVENT_INIT),
    ]
    await encoder.send_inits()
    for path, body in sections[:: -1 if get_option("order", "") == "events_first" else 1]:
        await upload_file(path, body)
    header = struct.pack(">IIqII", 0, 0, 0, 10 * TIMESCALE, 1)
    event = build_box(b"emib", header, b"urn:scte:scte35:2013:bin\0\0", build_splice_insert(1, duration_s=10))
    for segment in range(SEGMENT_COUNT):
        cue = build_box(b"vttc", build_box(b"payl", b"cue-%d" % segment))
        await upload_file(f"news/{segment}.cmft", build_sample_fragment(2 * segment, 2, cue))
        await upload_file(
            f"{event_directory}/{segment}.cmfm",
            build_sample_fragment(2 * segment, 2, event if segment == 3 else build_box(b"emeb")),
        )
        await encoder.send_segments([segment])
    await cluster.send_to_origin("/v1/streams/final/end", "POST")
    await asyncio.sleep(0.5)
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    names = re.findall(r"^s\d+\.vtt", await fetch_playlist(cluster, "news"), re.MULTILINE)
    text = "".join([await fetch_text(cluster, f"{epoch}/news/{name}") for name in names])
    cues = sorted(set(re.findall(r"cue-\d+", text)))
    event_count = (await fetch_playlist(cluster, "video")).count("#EXT-X-DATERANGE:")
    log_event(f"statuses={set(statuses.values())} text_segments={len(names)} cues={cues} event_count={event_count}")
    log_event(f"gateway failures: {await cluster.count_gateway_failures()}")
    if len(cues) != SEGMENT_COUNT or event_count != 1:
        cluster.add_violation(
            "lost", f"{len(cues)} of {SEGMENT_COUNT} cues and {event_count} of 1 events are published"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
