"""An HLS player freezes for good if a restarted encoder has none of the renditions that the player knows.

Trigger: ffmpeg sends two renditions as separate outputs, and is restarted with only the lower one (docs/sources.md,
"Changing the ladder"). With `height=54`, the restart replaces both by one with another name.
Expected: the player continues. `player=` names it, and `page` is the edge's player page.
--helpers: the player has the modules of docs/players.md.
--control: the restart keeps both renditions.
"""

import asyncio
import subprocess

from support.browser import Browser, get_edge_url, run_player_case, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from support.lip_sync import NUMBERED_FRAME_FILTERS

SECOND_FRAME_NUMBER = 10_000


def start_run(cluster: Cluster, run: str, first_frame_number: int, heights: tuple) -> subprocess.Popen:
    filters = NUMBERED_FRAME_FILTERS.replace("(N/", f"((N+{first_frame_number})/")
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i color=s=20x2:r=30,{filters}[out0];sine=r=48000[out1]".split()
    outputs = {
        f"{height}p": f"-map 0:v -s {height * 16 // 9}x{height} {FIXED_GOP} -b:v {2 * height}k" for height in heights
    }
    for track, options in (outputs | {"audio": "-map 0:a -c:a aac"}).items():
        command += f"{options} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run={run}/{track}/manifest.mpd")
    return cluster.start_process("ffmpeg", command)


async def run_scenario(cluster: Cluster, browser: Browser) -> None:
    encoder = start_run(cluster, "a", 0, (90, 72))
    await wait_for_segment(cluster, 3)
    url = f"{get_edge_url(cluster, 'edge-1')}/live/final/master.m3u8"
    kind = get_option("player", "shaka+config")
    page_url = f"{get_edge_url(cluster, 'edge-1')}/player?stream=final"
    player = await browser.open_player(kind, page_url if kind == "page" else url)
    # Without a network interface Chromium is offline, and Shaka then never leaves a rendition after an error.
    await player.evaluate("void Object.defineProperty(navigator, 'onLine', { value: true })")
    await player.require_playback()
    await asyncio.sleep(3)
    require_condition(await player.evaluate("document.querySelector('video').videoHeight") == 90, "90p is not playing")
    encoder.kill()
    restart_time = get_time()
    start_run(cluster, "b", SECOND_FRAME_NUMBER, (90, 72) if IS_CONTROL else (get_option("height", 72),))
    is_playing = await player.wait_until_playing(get_option("timeout_s", 45), SECOND_FRAME_NUMBER)
    log_event(description := await player.describe(restart_time - 2))
    if not is_playing:
        cluster.add_violation("frozen", description)


if __name__ == "__main__":
    run_player_case(run_scenario, 1)
