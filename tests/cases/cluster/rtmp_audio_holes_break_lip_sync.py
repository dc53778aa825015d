"""Each hole in an RTMP sender's AAC moves the sound ahead of the picture in Chromium, and the error accumulates.

Usage: rtmp_audio_holes_break_lip_sync.py [hls.js|shaka|dash.js] [--control]
Promise: up to 1 s of dropped frames continues the track. The bridge keeps lip sync for other audio.
Trigger: from 18 s on, the sender drops 0.3 s of audio every 4 s, as a phone does on a congested link. All timestamps
are right. The picture shows its frame number, and the tone's frequency rises with time.
Expected: after six holes, the time of the sound differs from that of the picture by under 0.6 s.
--control: the sender drops nothing.
"""

import asyncio
import statistics
import sys

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import FEED_VIDEO_OPTIONS, capture_ffmpeg, start_bridge
from support.browser import Browser
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.lip_sync import NUMBERED_FRAME_FILTERS, RISING_TONE, measure_sound_leads_s
from support.rtmp import AUDIO_TAG, RtmpSender, parse_flv
from support.runner import run_case

PLAYER = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "hls.js")
DURATION_S = 56
ENCODER_ARGUMENTS = (
    f"-f lavfi -i color=s=20x2:r=30:d={DURATION_S},{NUMBERED_FRAME_FILTERS} "
    f"-f lavfi -i {RISING_TONE}:d={DURATION_S} {FEED_VIDEO_OPTIONS} -g 60 -tune zerolatency -c:a aac -f flv -"
)


async def measure_offsets(cluster) -> list[float]:
    """Returns how far the sound is ahead of the picture, in seconds, at several times after the last hole."""

    def is_dropped(tag) -> bool:
        return tag.kind == AUDIO_TAG and 18 <= tag.send_time_s < 40 and (tag.send_time_s - 18) % 4 < 0.3

    tags = [tag for tag in parse_flv(capture_ffmpeg(ENCODER_ARGUMENTS)) if IS_CONTROL or not is_dropped(tag)]
    async with Browser() as browser:
        sender = asyncio.create_task(asyncio.to_thread(RtmpSender(BRIDGE_PORT).send_tags, tags))
        await asyncio.sleep(7)
        manifest_name = "manifest.mpd" if PLAYER == "dash.js" else "master.m3u8"
        player = await browser.open_player(PLAYER, f"{cluster.get_http_url('edge-1')}/live/final/{manifest_name}")
        offsets_s = await measure_sound_leads_s(player, lambda: not sender.done())
        print(await player.describe())
    return offsets_s


def find_violations(cluster):
    start_bridge(cluster, "rtmp")
    offsets_s = asyncio.run(measure_offsets(cluster))
    offset_s = statistics.median(offsets_s)
    print(f"{PLAYER}: the sound is {offset_s:+.2f} s ahead of the picture")
    if abs(offset_s) > 0.6:
        yield f"{PLAYER}: the sound is {offset_s:+.2f} s ahead of the picture"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
