"""No player in Chromium can join H.264 with open GOPs, which the bridge copies and the gateway accepts without a warning.

Trigger: an SRT feed of x264 with `open-gop=1` and three B-frames, as in broadcast contribution. A viewer joins after 10 s.
Expected: the viewer gets a picture, or the bridge's log says that the feed needs `--ladder`.
--picture: only a picture counts.
--control: closed GOPs.
"""

import asyncio
import sys

from support.bridge import Bridge
from support.browser import EDGE_SETTINGS, Browser, get_edge_url, wait_for_segment
from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import run_ffmpeg
from support.gateway import GatewayCluster
from support.lip_sync import NUMBERED_FRAME_FILTERS
from support.runner import run_case

PLAYERS = {"hls.js": "master.m3u8", "shaka": "manifest.mpd"}


async def run_scenario(cluster: GatewayCluster) -> None:
    picture = "testsrc2=s=160x90:r=30" if get_option("picture", "") else f"color=s=20x2:r=30,{NUMBERED_FRAME_FILTERS}"
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i {picture} -f lavfi -i sine=r=48000 -t 60 -c:v libx264 -pix_fmt yuv420p "
        f"-g 60 -sc_threshold 0 -x264-params open-gop={int(not IS_CONTROL)}{get_option('x264', ':b-adapt=0')} -c:a aac feed.ts",
    )
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    bridge.start_sender("feed.ts")
    await wait_for_segment(cluster, 5)
    async with Browser() as browser:
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/"
        players = [await browser.open_player(kind, url + name) for kind, name in PLAYERS.items()]
        await asyncio.sleep(20)
        for player in players:
            log_event(description := await player.describe())
            start_s = (await player.get_video_state())["currentTime"]
            await asyncio.sleep(2)
            is_reported = bridge.list_problems() and "--picture" not in sys.argv
            if (await player.get_video_state())["currentTime"] < start_s + 0.5 and not is_reported:
                cluster.add_violation("no picture", description)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(settings=EDGE_SETTINGS))
