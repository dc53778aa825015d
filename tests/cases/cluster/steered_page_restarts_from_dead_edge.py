"""The steered player page survives the loss of its own edge, but after a later fatal error it retries only that edge.

Promise: D5.
Trigger: the page is loaded from edge-1 with steering, and edge-1 dies. Playback continues from edge-2. The stream is then
deleted and created again, which makes the page restart playback.
Expected: the page plays the new stream from edge-2 within 60 s.
--control: edge-1 stays up.
"""

import asyncio

from support.browser import Browser, get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event

SECOND_RUN_FRAME_NUMBER = 100_000


async def run_scenario(cluster: Cluster, browser: Browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    player = await browser.open_player("page", f"{get_edge_url(cluster, 'edge-1')}/player?stream=final&steering=true")
    await player.require_playback()
    if not IS_CONTROL:
        cluster.kill_node("edge-1")
    await asyncio.sleep(6)
    await player.require_playback()
    encoder.kill()
    await asyncio.sleep(2)
    await cluster.send_to_origin("/v1/streams/final", "DELETE", scope="admin")
    start_encoder(cluster, first_frame_number=SECOND_RUN_FRAME_NUMBER, heights=(90,))
    if await player.wait_until_playing(60, SECOND_RUN_FRAME_NUMBER):
        log_event(await player.describe())
    else:
        cluster.add_violation(
            "frozen", f"{await player.describe()}; last request {(await player.get_observation())['requests'][-1]}"
        )


if __name__ == "__main__":
    run_player_case(run_scenario)
