"""Shaka and dash.js report an event twice if the encoder restarts during it or before it.

Trigger: one event spans a restart, one lies in its outage, and one is announced before it and starts after it.
Expected: each player starts each event once.
--control: no restart. --helpers adds the modules of docs/players.md.
"""

import asyncio
import json
import time

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, log_event
from support.writers import format_date

# The start in seconds from the announcement, and the duration.
EVENTS = {"across": (5, 20), "outage": (12, 10), "after": (22, 3)}
LISTENERS = {
    "shaka": """window.starts = [];
      player.addEventListener("timelineregionenter", ({ detail }) =>
        detail.schemeIdUri === "urn:livetier:event" && starts.push(`${detail.id}`))""",
    "dash.js": """window.starts = []; player.on("urn:livetier:event", ({ event }) => starts.push(`${event.id}`))""",
}


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd"
    players = [await browser.open_player(kind, url) for kind in LISTENERS]
    for player in players:
        await player.require_playback()
        await player.evaluate(LISTENERS[player.kind])
    for name, (start_s, duration_s) in EVENTS.items():
        event = {"id": name, "start_date": format_date(int(time.time()) + start_s), "duration_s": duration_s}
        response = await cluster.send_to_origin("/v1/streams/final/events", "POST", body=json.dumps(event).encode())
        if response.status != 201:
            raise RuntimeError(f"the event {name} got {response.describe()}")
    await asyncio.sleep(10)
    if not IS_CONTROL:
        encoder.terminate()
        await asyncio.sleep(4)
        start_encoder(cluster, first_frame_number=100_000, heights=(90,))
    await asyncio.sleep(22)
    for player in players:
        starts = await player.evaluate("starts")
        log_event(f"{await player.describe()}; started the events {starts}")
        if len(starts) != len(EVENTS) or len(set(starts)) != len(EVENTS):
            cluster.add_violation("events", f"{player.kind} started the events {starts}")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
