"""A viewer of a live start-over jumps when it reaches an encoder's restart, also with the modules of docs/players.md.

Trigger: ffmpeg sends 90p and 72p for 13 s, and restarts after `pause_s`. `height=72` restarts with only that rendition. A viewer then
begins a start-over in the first run, while the stream is live.
Expected: the player shows each run from its first frame to its last, once (docs/start-over.md: players do not catch up).
`player=shaka|dash.js|hls.js` selects the player, and --helpers adds its modules.
--control: the encoder is not restarted.
"""

import asyncio
import itertools
import subprocess
import time

from support.browser import Browser, get_edge_url, run_player_case, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event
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
    await wait_for_segment(cluster, restart_msn := get_option("restart_msn", 6))
    start_time = time.time() - get_option("rewind_s", 7.0)
    await asyncio.sleep(1)
    if not IS_CONTROL:
        encoder.kill()
        await asyncio.sleep(get_option("pause_s", 1.0))
        height = get_option("height", 0)
        start_run(cluster, "b", SECOND_FRAME_NUMBER, (height,) if height else (90, 72))
    await wait_for_segment(cluster, restart_msn + 10)
    kind = get_option("player", "shaka")
    manifest_name = "manifest.mpd" if kind == "dash.js" else "master.m3u8"
    player = await browser.open_player(
        kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/{manifest_name}?start={start_time:.3f}"
    )
    # A network namespace with only loopback counts as offline.
    await player.evaluate("void Object.defineProperty(navigator, 'onLine', { value: true })")
    await player.wait_until_playing(20)
    await asyncio.sleep(get_option("watch_s", 28))
    numbers = await player.get_frame_numbers(0)
    log_event(description := await player.describe())
    log_event(f"warnings: {(await player.get_observation())['warnings'][:3]}")
    jumps = [
        (previous, number)
        for previous, number in itertools.pairwise(numbers)
        if not -3 <= number - previous <= 60
        and not previous < SECOND_FRAME_NUMBER <= number <= SECOND_FRAME_NUMBER + 60
    ]
    if jumps or not await player.is_playing():
        cluster.add_violation("jump", description)


if __name__ == "__main__":
    run_player_case(run_scenario, 1)
