"""The first event after a step back of the timestamps gets the date that its time had before the step.

Promise: an event of an event track is signalled at its presentation time (docs/events.md).
Trigger: the timestamps of a named run go back by one segment of 2 s. Each event fragment is uploaded just before its video.
Expected: the event of each segment has that segment's date.
--control: the timestamps continue.
"""

import asyncio
from datetime import datetime

from support.client import require_success
from support.environment import IS_CONTROL
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, parse_date_ranges
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

STEP_SEGMENT = 5
EVENT_SEGMENTS = (3, 5, 7)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    for segment in range(9):
        offset_s = -2 if segment >= STEP_SEGMENT and not IS_CONTROL else 0
        encoder.offsets_s = dict.fromkeys(encoder.tracks, offset_s)
        time_s = 2 * segment + offset_s
        events = [(time_s, build_splice_insert(segment))] if segment in EVENT_SEGMENTS else []
        fragment = build_event_fragment(time_s, 2, events)
        require_success(await cluster.upload_file(encoder.run_path, f"scte35/{segment}.m4s", fragment), "events")
        await encoder.send_segments([segment])
    await asyncio.sleep(2)
    await end_stream(cluster)
    tags = parse_date_ranges(await fetch_playlist(cluster, "video"))
    times_s = [datetime.fromisoformat(tag["START-DATE"].strip('"')).timestamp() for tag in tags]
    offsets_s = [round(time_s - times_s[0]) for time_s in times_s]
    expected_s = [2 * (segment - EVENT_SEGMENTS[0]) for segment in EVENT_SEGMENTS]
    if offsets_s != expected_s:
        cluster.add_violation("wrong date", f"the events start after {offsets_s} s, expected {expected_s}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
