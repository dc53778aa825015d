"""dash.js freezes for good if its edge is killed while the other provider has a weight of 0.

Promise: D5.
Trigger: a steered dash.js is moved from provider a to b. Then b's edge is killed.
Expected: 65 s later it plays.
--control: provider a keeps a weight of 1.
"""

import asyncio
import collections
from urllib.parse import urlsplit

from support.browser import run_player_case, start_encoder, wait_for_segment
from support.cluster import run_command
from support.environment import IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster)
    await wait_for_segment(cluster, 3)
    await run_command(cluster, "steer", "--weights", "a=999,b=1")
    await asyncio.sleep(2)
    url = f"https://edge-1.localhost:{cluster.ports['edge-1']}/live/final/manifest.mpd?steering=true"
    player = await browser.open_player("dash.js", url)
    await player.require_playback()
    await run_command(cluster, "steer", "--weights", "a=1,b=999" if IS_CONTROL else "b=100")
    await asyncio.sleep(12)
    start = get_time()
    cluster.kill_node("edge-2")
    await asyncio.sleep(65)
    counts = collections.Counter(
        (urlsplit(url).hostname, urlsplit(url).path.partition(";")[0].rpartition(".")[2], status)
        for _, url, status in (await player.get_observation(start))["requests"]
    )
    log_event(f"requests since the kill: {dict(counts)}")
    log_event(await player.describe(start))
    if not await player.wait_until_playing(10):
        cluster.add_violation("freeze", "dash.js does not play 75 s after the kill")


if __name__ == "__main__":
    run_player_case(run_scenario)
