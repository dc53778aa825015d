"""A playlist that begins inside an advert break has no SCTE35-OUT if the break has no planned duration, or overruns it.

Promise: every audio and video playlist has the events that overlap it, and an event expires with the last segment that
it overlaps (docs/events.md).
Trigger: a break starts at 3 s without a duration, and ends at 17 s. A clip covers 8 s to 12 s.
Expected: the clip's playlist has the break's SCTE35-OUT.
--overrun: the break has a planned duration of 2 s.
--control: the break has a planned duration of 14 s.
"""

import re
import sys
from datetime import datetime

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, parse_date_ranges
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist, fetch_text
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

PLANNED_DURATION_S = 14 if IS_CONTROL else 2 if "--overrun" in sys.argv else None
EVENTS = {1: [(3, build_splice_insert(7, True, PLANNED_DURATION_S))], 8: [(17, build_splice_insert(7, False))]}


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    require_success(await cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the event section")
    for segment in range(10):
        fragment = build_event_fragment(2 * segment, 2, EVENTS.get(segment, []))
        require_success(await cluster.upload_file(encoder.run_path, f"scte35/{segment}.m4s", fragment), "events")
        await encoder.send_segments([segment])
    await end_stream(cluster)
    playlist = await fetch_playlist(cluster, "video")
    if not any("SCTE35-OUT" in tag for tag in parse_date_ranges(playlist)):
        raise RuntimeError("the whole playlist has no SCTE35-OUT")
    first_date_s = round(datetime.fromisoformat(re.findall(r"PROGRAM-DATE-TIME:(\S+)", playlist)[0]).timestamp())
    multivariant = await fetch_text(cluster, f"master.m3u8?start={first_date_s + 9}&end={first_date_s + 12}")
    clip = await fetch_text(cluster, multivariant.split()[-1])
    if "#EXTINF" not in clip:
        raise RuntimeError("the clip has no segment")
    tags = parse_date_ranges(clip)
    log_event(f"the clip has {clip.count('#EXTINF')} segments and {len(tags)} date ranges")
    if not any("SCTE35-OUT" in tag for tag in tags):
        cluster.add_violation("missing marker", f"the clip lies inside the break, but has the date ranges {tags}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
