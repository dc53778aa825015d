"""The bridge encodes AC-3 5.1 as AAC with channel configuration 0 and a program config element, which Chromium refuses.

Promise: the bridge encodes other audio as AAC, and the stream plays at the player's URL that it prints
(docs/bridge.md).
Trigger: an SRT feed with AC-3 5.1.
Expected: the AudioSpecificConfig has a channel configuration from 1 to 7.
--browser: also plays the stream with hls.js in Chromium, and only that decides. It needs `npm ci` in web/.
--control: the AC-3 is stereo.
"""

import asyncio
import sys

from support.bridge import Bridge
from support.browser import Browser
from support.environment import HOST, IS_CONTROL, log_event, wait_until
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import fetch_text, read_track
from support.runner import run_case


def read_channel_configuration(init: bytes) -> int:
    descriptors = init[init.index(b"esds") + 8 :]
    # ffmpeg writes each descriptor's length in four bytes. Tag 5 is the DecoderSpecificInfo.
    return descriptors[descriptors.index(b"\x05\x80\x80\x80") + 6] >> 3 & 0xF


async def check_playback(cluster: GatewayCluster) -> None:
    async with Browser() as browser:
        player = await browser.open_player(
            "hls.js", f"http://{HOST}:{cluster.ports['edge-1'] + 1}/live/final/master.m3u8"
        )
        await asyncio.sleep(12)
        observation = await player.get_observation()
    positions = {position for _, _, position in observation["samples"]}
    log_event(f"{len(positions)} positions, errors={observation['errors'][:1]} {observation.get('mediaError')}")
    if len(positions) < 20:
        cluster.add_violation("no playback", f"hls.js does not play: {observation['warnings'][:1]}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "feed.ts", 40, audio=f"-c:a ac3 -ac {2 if IS_CONTROL else 6}")
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    bridge.start_sender("feed.ts")
    if not await wait_until(lambda: fetch_text(cluster, "master.m3u8"), 20):
        raise RuntimeError("the stream does not start")
    await asyncio.sleep(4)
    if "--browser" in sys.argv:
        await check_playback(cluster)
    elif not read_channel_configuration((await read_track(cluster, "audio"))[0].init):
        cluster.add_violation("unplayable audio", "the AAC track has channel configuration 0")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
