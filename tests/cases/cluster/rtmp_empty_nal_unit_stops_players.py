"""The bridge copies malformed NAL unit framing of RTMP into the samples, at which Chromium's demuxer fails.

Trigger: one video message ends with a NAL unit of length 0, as DJI's drones send at times (bluenviron/mediamtx#2375).
`form=message`: that unit is a message of its own. `form=padding`: the message ends with two zero bytes.
`form=start_codes`: every message has start codes (Annex B) in place of lengths.
Expected: a live viewer plays through that frame without an error, and so does a start-over. The bridge may also disconnect the
sender with a logged cause. `player=shaka` selects another player.
--control: the messages are unchanged.
"""

import asyncio

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import FEED_VIDEO_OPTIONS, capture_ffmpeg, is_clear_refusal, start_bridge
from support.browser import Browser
from support.environment import IS_CONTROL, get_option, log_event
from support.gateway import GatewayCluster
from support.lip_sync import NUMBERED_FRAME_FILTERS
from support.rtmp import VIDEO_TAG, RtmpSender, Tag, parse_flv, split_nal_units
from support.runner import run_case

ENCODER_ARGUMENTS = (
    f"-f lavfi -i color=s=20x2:r=30:d=36,{NUMBERED_FRAME_FILTERS} -f lavfi -i sine=r=48000:d=36 "
    f"{FEED_VIDEO_OPTIONS} -g 60 -tune zerolatency -c:a aac -f flv -"
)
CHANGED_FRAME_NUMBER = 490


def build_tags(form: str) -> list[Tag]:
    tags = parse_flv(capture_ffmpeg(ENCODER_ARGUMENTS))
    frames = [tag for tag in tags if tag.kind == VIDEO_TAG and tag.is_frame]
    frame = frames[CHANGED_FRAME_NUMBER]
    if form == "message":
        tags.insert(
            tags.index(frame) + 1, Tag(VIDEO_TAG, frame.timestamp_ms, b"\x27\x01" + bytes(7), frame.send_time_s)
        )
    elif form == "start_codes":
        for tag in frames:
            tag.payload = tag.payload[:5] + b"".join(b"\0\0\0\x01" + unit[4:] for unit in split_nal_units(tag))
    else:
        frame.payload += bytes({"unit": 4, "padding": 2, "control": 0}[form])
    return tags


async def watch_stream(cluster: GatewayCluster, bridge) -> list[str]:
    tags, kind = build_tags("control" if IS_CONTROL else get_option("form", "unit")), get_option("player", "hls.js")
    url = f"{cluster.get_http_url('edge-1')}/live/final/{'manifest.mpd' if kind == 'dash.js' else 'master.m3u8'}"
    violations = []
    async with Browser() as browser:
        sender = asyncio.create_task(asyncio.to_thread(RtmpSender(BRIDGE_PORT).send_tags, tags))
        await asyncio.sleep(8)
        players = {
            "live": await browser.open_player(kind, url),
            "start-over": await browser.open_player(kind, f"{url}?start=0"),
        }
        if is_clear_refusal(bridge, await sender):
            return []
        for name, player in players.items():
            log_event(description := f"{name}: {await player.describe()}")
            observation = await player.get_observation()
            last_frame_number = max(await player.get_frame_numbers(0), default=0)
            if observation["errors"] or last_frame_number < CHANGED_FRAME_NUMBER + 120:
                violations.append(description)
    log_event(f"the bridge's warnings: {bridge.list_problems()[:2]}")
    return violations


def find_violations(cluster: GatewayCluster) -> list[str]:
    return asyncio.run(watch_stream(cluster, start_bridge(cluster, "rtmp")))


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
