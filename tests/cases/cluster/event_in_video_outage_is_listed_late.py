"""An event that is sent while the video is interrupted is listed seconds after the audio of its time.

Promise: an event is listed with the media of its sample's time (docs/events.md).
Trigger: the video of a named run stops at 6 s, and its audio continues. An advert marker for 7 s is uploaded at 6.8 s.
Expected: the audio playlist has the marker before it reaches 1.5 s beyond the marker's time.
--control: the video continues.
"""

import asyncio

from blackbox.playlist import parse_media_playlist
from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert
from support.gateway import GatewayCluster
from support.published import fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

EVENT_TIME_S = 7


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    sender = asyncio.create_task(
        encoder.send_segments(
            range(10), is_omitted=lambda track, segment: track == "video" and segment >= 3 and not IS_CONTROL
        )
    )
    await asyncio.sleep(EVENT_TIME_S - 0.2)
    fragment = build_event_fragment(EVENT_TIME_S, 0.5, [(EVENT_TIME_S, build_splice_insert(1, duration_s=10))])
    require_success(await cluster.upload_file(encoder.run_path, "scte35/1.m4s", fragment), "the event")
    end_s = 0.0
    while not sender.done() and "EXT-X-DATERANGE" not in (text := await fetch_playlist(cluster, "audio")):
        end_s = sum(
            segment.duration_s if segment.path else len(segment.parts) / 3
            for segment in parse_media_playlist("", text).segments
        )
        await asyncio.sleep(0.1)
    log_event(description := f"the audio playlist reached {end_s:.1f} s without the marker of {EVENT_TIME_S} s")
    if end_s > EVENT_TIME_S + 1.5:
        cluster.add_violation("late marker", description)
    await sender


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
