"""A refusal is a signal to retry, and a viewer sees no gap after it.

Trigger: two origins are paused for 6 s, so both providers answer playlists with 503 and `Retry-After: 1`.
The gateway spools the media and publishes all of it afterwards. `--control` pauses nothing.
Expected: hls.js with web/pathway-loader.js, set up as in docs/players.md, plays on. The edge's player
page, rewound by 30 s with `dvr` and `steering`, continues from its position.
The bug: the first stops for good with a fatal error, and the page jumps to the live edge.
"""

import asyncio
import itertools

from support.browser import FRAME_RATE, get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.environment import IS_CONTROL, get_time, log_event


async def run_scenario(cluster, browser) -> None:
    start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 17)
    edge_url = get_edge_url(cluster, "edge-1")
    library = await browser.open_player("hls.js+loader", f"{edge_url}/live/final/master.m3u8?steering=true")
    page = await browser.open_player("page", f"{edge_url}/player?stream=final&steering&dvr")
    await asyncio.gather(library.require_playback(), page.require_playback())
    await page.evaluate("document.querySelector('video').currentTime -= 30")
    await asyncio.sleep(4)
    await page.require_playback()
    start = get_time()
    paused_origins = [] if IS_CONTROL else cluster.origins[:2]
    for origin in paused_origins:
        cluster.pause_node(origin)
    await asyncio.sleep(6)
    for origin in paused_origins:
        cluster.resume_node(origin)
    log_event(f"resumed {paused_origins}")
    await asyncio.sleep(15)
    if not await library.wait_until_playing(15):
        cluster.add_violation("freeze", await library.describe(start))
    numbers = await page.get_frame_numbers(start)
    largest_step = max(later - earlier for earlier, later in itertools.pairwise(numbers))
    if largest_step > 5 * FRAME_RATE or not await page.wait_until_playing(5):
        cluster.add_violation("gap", f"largest step {largest_step / FRAME_RATE:.1f} s; {await page.describe(start)}")


if __name__ == "__main__":
    run_player_case(run_scenario)
