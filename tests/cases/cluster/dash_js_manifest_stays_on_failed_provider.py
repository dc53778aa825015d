"""With one provider stopped, a steered dash.js still crosses an encoder restart.

Trigger: the only edge of the provider in use is killed. dash.js moves to the other provider and plays
on. 12 s later the encoder restarts without a delay. `--control` leaves the edge running.
Expected: dash.js reloads the MPD from the other provider, and shows the new encoder's frames within 15 s.
The bug: the MPD's only `Location` is the dead edge, so dash.js never gets the new period. It freezes
for 20 s or more, and then stutters.
"""

import asyncio

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    player = await browser.open_player(
        "dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd?steering=true"
    )
    await player.require_playback()
    media_urls = [
        url for _, url, status in (await player.get_observation())["requests"] if ".m4s" in url and status == 200
    ]
    active_edge = next(edge for edge in cluster.edges if f"//{edge}." in media_urls[-1])
    if not IS_CONTROL:
        cluster.kill_node(active_edge)
    start = get_time()
    await asyncio.sleep(12)
    await player.require_playback()
    encoder.kill()
    start_encoder(cluster, first_frame_number=100_000, heights=(90,))
    log_event("restarted the encoder")
    is_playing = await player.wait_until_playing(15, 100_000)
    statuses = [
        status for _, url, status in (await player.get_observation(start + 1))["requests"] if "manifest.mpd" in url
    ]
    log_event(f"MPD reloads since {start:.1f} s: {statuses.count(200)} of {len(statuses)} succeeded")
    if not is_playing:
        cluster.add_violation("freeze", await player.describe(start))


if __name__ == "__main__":
    run_player_case(run_scenario)
