"""A DASH start-over freezes at a run that has no audio.

Trigger: ffmpeg sends video and audio for 8 s, restarts for 16 s without audio, and restarts with both. Shaka and dash.js
then start over. With kind=video, the second run lacks the video.
Expected: both reach the third run. --control: the second run has both. --helpers adds the modules of docs/players.md.
"""

import asyncio
import time

from shaka_has_no_audio_after_run_without_audio import STATE, start_run
from support.browser import Browser, get_edge_url
from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import wait_for_exit
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster) -> None:
    start_s = time.time() + 3.5
    await wait_for_exit(start_run(cluster, "a", 8))
    await wait_for_exit(start_run(cluster, "b", 16, None if IS_CONTROL else get_option("kind", "audio")))
    start_run(cluster, "c", 90)
    await asyncio.sleep(12)
    async with Browser() as browser:
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd?start={start_s}"
        players = [await browser.open_player(kind, url) for kind in get_option("players", "shaka,dash.js").split(",")]
        await asyncio.sleep(40)
        for player in players:
            ranges = [times for times in await player.get_played_ranges() if times[0] > 0]
            ranges = [(round(start - ranges[0][0], 1), round(end - ranges[0][0], 1)) for start, end in ranges]
            log_event(f"{player.kind} played {ranges}: {await player.evaluate(STATE)}")
            if not ranges or ranges[-1][1] < 27:
                cluster.add_violation("frozen", f"{player.kind} played {ranges}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
