"""`--ladder` converts 10-bit PQ video to 8-bit H.264 without tone mapping, and declares every rendition as HDR.

Promise: `--ladder` publishes H.264 that browsers play, with its true video range.
Trigger: no fault. The SRT feed is HEVC Main 10 with the PQ transfer function.
Expected: no variant is both 8-bit H.264 and `VIDEO-RANGE=PQ`. Refusing the sender is right too.
--control: the feed has the transfer function of BT.709.
"""

import asyncio
import re

from support.bridge import Bridge
from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import run_ffmpeg
from support.gateway import GatewayCluster
from support.published import list_track_names
from support.runner import run_case

COLOR_OPTIONS = (
    "-color_trc bt709" if IS_CONTROL else "-color_primaries bt2020 -color_trc smpte2084 -colorspace bt2020nc"
)


async def run_scenario(cluster: GatewayCluster) -> None:
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i testsrc2=s=160x90:r=30:d=8 -f lavfi -i sine=r=48000:d=8 -pix_fmt yuv420p10le {COLOR_OPTIONS} -c:v libx265 "
        "-x265-params log-level=none:pools=1:keyint=60 -preset ultrafast -tune zerolatency -c:a aac feed.ts",
    )
    bridge = Bridge(cluster, "srt", "--ladder")
    await bridge.wait_until_listening()
    await bridge.send_file("feed.ts")
    await asyncio.sleep(3)
    if not IS_CONTROL and not await list_track_names(cluster) and "has failed" in bridge.read_log():
        return
    playlist = require_success(
        await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8"), "master.m3u8"
    ).body.decode()
    for line in re.findall(r"#EXT-X-STREAM-INF.*", playlist):
        log_event(line)
        if "VIDEO-RANGE=PQ" in line and re.search(r"avc1\.(42|4d|64)", line):
            cluster.add_violation("range", "an 8-bit H.264 variant is declared as PQ")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
