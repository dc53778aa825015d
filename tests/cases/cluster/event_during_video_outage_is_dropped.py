"""An event track's SCTE-35 message gets 200 and is never signalled if its time lies over 6 s before the end of a hole in its run.

Promise: an event of an event track is signalled at its presentation time, and a DASH period has the events of the
outage before it.
Trigger: the encoder loses its input from 8 s to 20 s, while its event track continues. A break that began at 5 s ends at 11 s.
Expected: the playlist has the break's SCTE35-OUT and SCTE35-IN.
--last: no hole. The break ends in the run's last segment, whose event fragment is uploaded just after its video.
--control: no hole, and further segments follow the event.
"""

import asyncio
import sys

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, parse_date_ranges
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist, format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

IS_LAST = "--last" in sys.argv and not IS_CONTROL
EVENTS = {2: [(5, build_splice_insert(7))], 5: [(11, build_splice_insert(7, is_out=False))]}
MISSING_SEGMENTS = () if IS_CONTROL or IS_LAST else range(4, 10)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    for segment in range(6 if IS_LAST else 13):
        await encoder.send_segments([segment], is_omitted=lambda _, number: number in MISSING_SEGMENTS)
        fragment = build_event_fragment(2 * segment, 2, EVENTS.get(segment, []))
        require_success(await cluster.upload_file(encoder.run_path, f"scte35/{segment}.m4s", fragment), "events")
    await asyncio.sleep(2)
    await end_stream(cluster)
    log_event(f"video: {format_segments(await read_track(cluster, 'video'))}")
    tags = parse_date_ranges(await fetch_playlist(cluster, "video"))
    if not any("SCTE35-OUT" in tag for tag in tags):
        raise RuntimeError("the playlist has no SCTE35-OUT")
    if not any("SCTE35-IN" in tag for tag in tags):
        cluster.add_violation("lost event", "the end of the break got 200, but the playlist has no SCTE35-IN")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
