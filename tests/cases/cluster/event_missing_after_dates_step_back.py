"""After a restart whose program dates step back, an event is missing from clips and is elsewhere in DASH.

Promise: every audio and video playlist has the events that overlap it, a date range stays while its start is listed,
and both formats signal an event at the same media (docs/events.md; docs/promises.md, P2b).
Trigger: an event is announced 10 s ahead. The encoder then restarts with a `date` 1.9 s before the end of the
earlier media. With --control the new date is that end.
Expected: the clip of the segment that contains START-DATE has the date range, and DASH has the event in that segment.
"""

import asyncio
import json
import re

from blackbox.playlist import parse_media_playlist
from support.cluster import Cluster
from support.demo_stream import fetch_document
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter, format_date_us


async def run_scenario(cluster):
    writer, violations = LiveWriter(cluster, "final", {"v0": 1000, "a0": 500}), []
    await writer.create_stream()
    writer.date_us -= 40_000_000
    await writer.send_parts(6 * 5)
    end_date_us = writer.date_us + 10_000_000
    event_date_us = end_date_us + 10_500_000
    event = {"id": "goal", "start_date": format_date_us(event_date_us)}
    await writer.send_checked("POST", "/events", json.dumps(event).encode())
    await writer.restart_encoder(end_date_us - (0 if IS_CONTROL else 1_900_000))
    await writer.send_parts(6 * 12)
    await asyncio.sleep(1)

    playlist = parse_media_playlist("", await fetch_document(cluster, f"{writer.get_track_path('v0')}dvr.m3u8"))
    segment = next(item for item in playlist.segments if item.date <= event_date_us / 1e6 < item.date + item.duration_s)
    master = await fetch_document(
        cluster,
        f"/live/final/master.m3u8?start={format_date_us(event_date_us)}&end={format_date_us(event_date_us + 6_000_000)}",
    )
    clip = await fetch_document(cluster, "/live/final/" + re.search(r"\w+/v0/clip-\S+", master)[0])
    assert parse_media_playlist("", clip).segments[0].msn == segment.msn, (
        "the clip does not begin with the event's segment"
    )
    if 'ID="goal"' not in clip:
        violations.append(f"the clip that begins at the event, in segment {segment.msn}, has no date range:\n{clip}")
    period = (await fetch_document(cluster, "/live/final/manifest.mpd")).split("<Period")[-1]
    dash_us = int(re.search(r'<Event [^>]*presentationTime="(\d+)"', period)[1])
    hls_us = event_date_us - writer.date_us
    log_event(f"the event is {hls_us} us into the period in HLS, and {dash_us} us in DASH")
    if abs(dash_us - hls_us) > 100_000:
        violations.append(f"the event is {hls_us} us into the period in HLS, but {dash_us} us in DASH")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
