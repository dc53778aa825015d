"""Steered hls.js with subtitles gives up while the encoder pauses.

Trigger: the encoder is stopped for `pause_s` (10). At the first timeout, hls.js changes to the other pathway, where its
third failed reload is fatal. With `--moved` it has used that pathway before. `--ladder` publishes two renditions.
Expected: it plays again after the pause.
--control: no subtitles are selected.
"""

import asyncio
import json
import signal
import sys

from support.browser import get_edge_url, run_player_case, start_encoder, wait_for_segment
from support.client import require_success
from support.cluster import run_command
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition

TEXT_TRACK = {"name": "english", "kind": "text", "bandwidth": 1000, "codecs": "wvtt", "language": "en"}


async def run_scenario(cluster, browser) -> None:
    encoder = start_encoder(cluster, heights=(90, 72) if "--ladder" in sys.argv else (90,))
    await run_command(cluster, "steer", "--weights", "a=100,b=0")
    await wait_for_segment(cluster, 3)
    path, body = "/v1/streams/final/tracks/english", json.dumps(TEXT_TRACK).encode()
    require_success(await cluster.send_to_origin(path, "PUT", body=body), path)
    await asyncio.sleep(2)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8?steering=true"
    player = await browser.open_player("hls.js", url)
    await player.require_playback()
    await player.evaluate(f"player.subtitleTrack = {-1 if IS_CONTROL else 0}")
    await asyncio.sleep(2)
    if is_moved := "--moved" in sys.argv:
        await run_command(cluster, "steer", "--weights", "a=0,b=100")
    await asyncio.sleep(8)
    urls = [url for _, url, _ in (await player.get_observation(get_time() - 1))["requests"] if ".m3u8" in url]
    edge = "edge-2" if is_moved else "edge-1"
    require_condition(urls and all(edge in url for url in urls), f"the player does not use {edge}: {urls}")
    require_condition(IS_CONTROL or any("english" in url for url in urls), "the player loads no subtitles")
    start_time = get_time()
    encoder.send_signal(signal.SIGSTOP)
    await asyncio.sleep(get_option("pause_s", 10.0))
    encoder.send_signal(signal.SIGCONT)
    is_playing = await player.wait_until_playing(15)
    log_event(description := await player.describe(start_time))
    if not is_playing:
        errors = (await player.get_observation(start_time))["errors"]
        require_condition(any("Load" in error for _, error in errors), f"no reload has failed: {description}")
        cluster.add_violation("gave up", description)


if __name__ == "__main__":
    run_player_case(run_scenario)
