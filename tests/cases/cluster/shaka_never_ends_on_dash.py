"""Shaka and dash.js play a DASH stream to its end, with and without steering.

Trigger: the encoder stops, and `POST .../end` follows 1 s later. With `--control`, the players open the ended stream.
Expected: each video element reaches `ended` within 30 s.
The bug: Shaka adds the start of its seek range to the static manifest's duration, and buffers for ever.
"""

import asyncio

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, log_event


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 4)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd"

    async def open_players() -> list:
        queries = ("", "?steering=true")
        players = [await browser.open_player(kind, url + query) for kind in ("shaka", "dash.js") for query in queries]
        await asyncio.gather(*(player.require_playback() for player in players))
        return players

    if not IS_CONTROL:
        players = await open_players()
    encoder.terminate()
    await asyncio.sleep(1)
    response = await cluster.send_to_origin("/v1/streams/final/end", "POST")
    assert response.is_success, response.describe()
    if IS_CONTROL:
        players = await open_players()
    await asyncio.sleep(30)
    for player in players:
        log_event(description := await player.describe())
        if not (await player.get_observation())["hasEnded"]:
            cluster.add_violation("end", description)


if __name__ == "__main__":
    run_player_case(run_scenario)
