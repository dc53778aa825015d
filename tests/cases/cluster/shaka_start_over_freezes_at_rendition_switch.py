"""Shaka stops for good in an HLS start-over when it switches the rendition at the live edge.

Trigger: three Shaka players open `master.m3u8?start=...` and seek to the live edge. Their adaptation then changes the
rendition every 2.2 s, without clearing the buffer, while `busy_count` processes compete for the CPUs.
Run it on two cores.
Expected: all keep playing. `--control` plays the live playlist instead, and `steady` leaves the switches out.
"""

import asyncio
import sys
import time

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import ARGUMENTS, IS_CONTROL, get_option, get_time, log_event

PLAYER_COUNT = 3
STATE = """(video => JSON.stringify({duration: video.duration, hasEnded: video.ended, position: video.currentTime,
    buffered: player.getBufferedInfo().total, seekRange: player.seekRange()}))(player.getMediaElement())"""


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster)
    query = "" if IS_CONTROL else f"?start={time.time():.0f}"
    await wait_for_segment(cluster, 2)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8{query}"
    players = [await browser.open_player(get_option("kind", "shaka+config"), url) for _ in range(PLAYER_COUNT)]
    for player in players:
        await player.require_playback()
        await player.evaluate("player.goToLive()")
    # The freeze is a race, which contention for the CPUs makes likely.
    for _ in range(get_option("busy_count", 4)):
        cluster.start_process("busy", [sys.executable, "-c", "while True: pass"])
    await wait_for_segment(cluster, 7)
    switched_at = get_time()
    for height in (72, 90) * 5:
        for player in players:
            if "steady" not in ARGUMENTS:
                await player.evaluate(
                    f"player.configure('abr.restrictions', {{minHeight: {height}, maxHeight: {height}}})"
                )
            await asyncio.sleep(2.2 / PLAYER_COUNT)
    for player in players:
        is_playing = await player.wait_until_playing(5)
        description = await player.describe(switched_at)
        log_event(description)
        if not is_playing:
            cluster.add_violation("freeze", f"{description}; {await player.evaluate(STATE)}")


run_player_case(run_scenario, edge_count=1)
