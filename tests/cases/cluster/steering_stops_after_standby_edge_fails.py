"""Stock players follow steering, and leave an edge that drains.

Trigger: with two edges per provider, the edge that a viewer polls for steering is killed. The viewer
plays from another edge and notices nothing. 5 s later its own edge is drained and gets SIGTERM.
`--control` leaves the polled edge running.
Expected: hls.js and Shaka move to one of the two healthy edges, and still play 20 s after the SIGTERM.
The bug: they poll the dead edge for ever, ignore the drain, and stop with a fatal error.
"""

import asyncio
import collections
import re

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import run_command
from support.environment import IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster, heights=(90,))
    # Both players get edge-1 as their active pathway, and edge-2 as their standby.
    await run_command(cluster, "steer", "--weights", "a=1000,b=1")
    for edge in ("edge-3", "edge-4"):
        await run_command(cluster, "drain", edge)
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-3')}/live/final/master.m3u8?steering=true"
    players = [await browser.open_player(kind, url) for kind in ("hls.js", "shaka")]
    await asyncio.gather(*(player.require_playback() for player in players))
    for edge in ("edge-3", "edge-4"):
        await run_command(cluster, "drain", edge, "--undo")
    await asyncio.sleep(3)
    if not IS_CONTROL:
        cluster.kill_node("edge-2")
    start = get_time()
    await asyncio.sleep(5)
    log_event((await run_command(cluster, "drain", "edge-1", "--wait", "8"))[1])
    process = cluster.processes.pop("edge-1")
    cluster.helper_processes.append(process)
    process.terminate()
    await asyncio.sleep(20)
    for player in players:
        requests = (await player.get_observation(start))["requests"]
        polls = collections.Counter(
            (re.search(r"edge-\d", url)[0], status) for _, url, status in requests if "steering.json" in url
        )
        log_event(f"{player.kind} steering polls: {dict(polls)}")
        if not await player.wait_until_playing(10):
            cluster.add_violation("freeze", await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=4)
