"""dash.js plays a stream's last frames once, and ends.

Trigger: ffmpeg gets SIGTERM just after a segment's first part, and `end` follows 8 s later. `--control` waits 2 s.
Expected: dash.js fires `ended` within 15 s of `end`, and shows no frame twice.
The bug: it replays the last half second every 2 s.
"""

import asyncio
import itertools

from players_skip_rest_of_segment_after_outage import wait_for_next_part
from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 3)
    player = await browser.open_player("dash.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd")
    await player.require_playback()
    await asyncio.sleep(3)
    for part in (0, 1):
        await wait_for_next_part(cluster, part)
    start = get_time()
    encoder.terminate()
    await asyncio.sleep(2 if IS_CONTROL else 8)
    response = await cluster.send_to_origin("/v1/streams/final/end", "POST")
    assert response.is_success, response.describe()
    await asyncio.sleep(15)
    observation, description = await player.get_observation(start), await player.describe(start)
    log_event(
        f"requests: {[(at_time, url.rsplit('/')[-1][:12], status) for at_time, url, status in observation['requests']]}"
    )
    log_event(description)
    has_repeated = any(later < earlier for earlier, later in itertools.pairwise(await player.get_frame_numbers(start)))
    if has_repeated or not observation["hasEnded"]:
        cluster.add_violation("end", description)


if __name__ == "__main__":
    run_player_case(run_scenario)
