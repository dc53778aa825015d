"""Live, steered and rewound DASH players continue soon after each outage of the encoder.

Usage: dash_players_cross_encoder_outages.py [OUTAGE_SECONDS...] [--shaka] [--two-edges]
Trigger: the documented ffmpeg command is killed for each outage. In every second restart, its video starts 1.2 s late,
which turns a predicted segment into a gap. `--shaka` adds Shaka on the same manifest.
Expected: every player shows the new run within 12 s, also when it has rewound to before an outage. dash.js ends.
"""

import asyncio
import sys

from restart_with_late_track_breaks_players import start_encoder
from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import get_time, log_event

OUTAGES_S = [float(argument) for argument in sys.argv[1:] if not argument.startswith("--")] or [0, 22]
FRAMES_PER_RUN = 100_000
WATCH_DURATION_S = 90


async def check_run(cluster, players, run_index: int, start: float) -> None:
    results = await asyncio.gather(*(player.wait_until_playing(12, run_index * FRAMES_PER_RUN) for player in players))
    await asyncio.sleep(10)
    for index, (player, has_resumed) in enumerate(zip(players, results, strict=True)):
        description = f"run {run_index}, player {index}: {await player.describe(start)}"
        if has_resumed and await player.wait_until_playing(5, run_index * FRAMES_PER_RUN):
            log_event(description)
        else:
            cluster.add_violation("freeze", description)


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, 0, 0)
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd"
    players = [await browser.open_player("dash.js", url + query) for query in ("", "?steering=true")]
    if "--shaka" in sys.argv:
        players.append(await browser.open_player("shaka", url))
    await asyncio.gather(*(player.require_playback() for player in players))
    for run_index, outage_s in enumerate(OUTAGES_S, 1):
        start, position_s = get_time(), await players[0].evaluate("document.querySelector('video').currentTime")
        encoder.kill()
        await asyncio.sleep(outage_s)
        encoder = start_encoder(cluster, run_index * FRAMES_PER_RUN, 1.2 * (run_index % 2))
        await check_run(cluster, players, run_index, start)
    await asyncio.sleep(WATCH_DURATION_S)
    await check_run(cluster, players, run_index, start)
    await players[0].evaluate(f"player.seekToPresentationTime({position_s - 1})")
    await check_run(cluster, players[:1], run_index, get_time())
    start = get_time()
    encoder.terminate()
    await asyncio.sleep(1)
    response = await cluster.send_to_origin("/v1/streams/final/end", "POST")
    assert response.is_success, response.describe()
    deadline = get_time() + WATCH_DURATION_S + 60
    for player in players[:2]:
        while not (has_ended := await player.evaluate("observation.hasEnded")) and get_time() < deadline:
            await asyncio.sleep(1)
        if not has_ended:
            cluster.add_violation("end", await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=2 if "--two-edges" in sys.argv else 1)
