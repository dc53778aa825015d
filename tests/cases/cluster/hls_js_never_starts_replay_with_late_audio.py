"""hls.js, and so the edge's player page, shows no frame of a clip or an archive whose audio begins over 1 s after its video.

Trigger: no fault. The documented ffmpeg output has a source whose audio starts `delay_s` late (default 1.5). The stream is
ended, and played from its start. With `delay_s=3 --live`, the stream is not ended, and the start-over fails too.
Expected: the replay plays (docs/start-over.md), as it does in Shaka and dash.js.
`player=shaka` selects another player.
--control: the audio starts with the video.
"""

import asyncio
import sys

from support.browser import Browser, get_edge_url, run_player_case, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from support.lip_sync import NUMBERED_FRAME_FILTERS


async def run_scenario(cluster: Cluster, browser: Browser) -> None:
    delay_s = 0 if IS_CONTROL else get_option("delay_s", 1.5)
    source = f"color=s=20x2:r=30,{NUMBERED_FRAME_FILTERS}[out0];sine=r=48000,atrim=start={delay_s}[out1]"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source}".split()
    for track, options in {"video": f"-map 0:v {FIXED_GOP}", "audio": "-map 0:a -c:a aac"}.items():
        command += f"{options} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{track}/manifest.mpd")
    encoder = cluster.start_process("ffmpeg", command)
    await wait_for_segment(cluster, 8)
    if "--live" not in sys.argv:
        encoder.terminate()
        await asyncio.sleep(2)
        await cluster.send_to_origin("/v1/streams/final/end", "POST")
    kind, edge_url = get_option("player", "page"), get_edge_url(cluster, "edge-1")
    path = "player?stream=final&start=0" if kind == "page" else "live/final/master.m3u8?start=0"
    player = await browser.open_player(kind, f"{edge_url}/{path}")
    is_playing = await player.wait_until_playing(30)
    log_event(description := f"{await player.describe()}; {await player.get_video_state()}")
    if not is_playing:
        cluster.add_violation("frozen", description)


if __name__ == "__main__":
    run_player_case(run_scenario, 1)
