"""Each dropout of an encoder's audio under 1 s moves the sound ahead of the picture in Chromium, and the error accumulates.

Promise: the documented ffmpeg command keeps lip sync, and up to 1 s of dropped frames continues the track.
Trigger: ffmpeg sends to a gateway, without the bridge. From 18 s on its input lacks 0.3 s of audio every 4 s, with right timestamps.
The picture shows its frame number, and the tone's frequency rises with time.
Expected: after six dropouts, the time of the sound differs from that of the picture by under 0.6 s.
--control: the input has no dropout.
"""

import statistics
import subprocess

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import HOST, IS_CONTROL, log_event
from support.ffmpeg import H264_60K_OPTIONS, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from support.lip_sync import NUMBERED_FRAME_FILTERS, RISING_TONE, measure_sound_leads_s

DURATION_S = 56
VIDEO = f"color=s=20x2:r=30,{NUMBERED_FRAME_FILTERS}"


def start_encoder(cluster, dropout_s: float, interval_s: float) -> subprocess.Popen:
    audio = RISING_TONE + f",aselect='not(between(t,18,40)*lt(mod(t-18,{interval_s}),{dropout_s}))'" * (not IS_CONTROL)
    url = f"http://encoder:{cluster.tokens['ingest']}@{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/final/run=a"
    muxer = f"-t {DURATION_S} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts auth_type=basic"
    command = (
        f"ffmpeg -v fatal -nostdin -re -f lavfi -i {VIDEO}[out0];{audio}[out1] "
        f"-map 0:v {H264_60K_OPTIONS} {muxer} {url}/video/manifest.mpd -map 0:a -c:a aac {muxer} {url}/audio/manifest.mpd"
    )
    return cluster.start_process("ffmpeg", command.split())


async def run_scenario(
    cluster, browser, dropout_s: float = 0.3, interval_s: float = 4, max_offset_s: float = 0.6
) -> None:
    encoder = start_encoder(cluster, dropout_s, interval_s)
    await wait_for_segment(cluster, 3)
    player = await browser.open_player("hls.js", f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8")
    offset_s = statistics.median(await measure_sound_leads_s(player, lambda: encoder.poll() is None))
    log_event(f"the sound is {offset_s:+.2f} s ahead of the picture")
    if abs(offset_s) > max_offset_s:
        cluster.add_violation("lip sync", f"the sound is {offset_s:+.2f} s ahead of the picture")


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
