"""The default audio track stops, while the video and another language continue.

Usage: dead_audio_track_freezes_players.py [PLAYER]...
Expected: stock players that had the track play again, new ones get a picture, and master.m3u8 no longer offers it.
"""

import asyncio
import subprocess
import sys

from support.browser import get_edge_url, run_player_case, wait_for_segment
from support.environment import HOST, get_time, log_event

PLAYERS = sys.argv[1:] or ["hls.js", "shaka", "dash.js"]
AUDIO_END_S = 16
OPTIONS = (
    "-nostdin -loglevel fatal -filter_threads 1 -re -f lavfi -i color=s=20x2:r=30,"
    "geq=lum='255*mod(floor(N/pow(2,X)),2)':cb=128:cr=128,scale=160:90:flags=neighbor[out0];"
    f"sine=440:r=48000[out1];sine=880:r=48000[out2] -map 0:v -map 0:a -filter:a:0 atrim=end={AUDIO_END_S}"
    " -metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -c:v libx264 -preset ultrafast -tune zerolatency"
    " -g 60 -sc_threshold 0 -threads 1 -c:a aac -max_interleave_delta 500000 -f dash -streaming 1 -ldash 1"
    " -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 -format_options movflags=+cmaf"
    " -method PUT -ignore_io_errors 1 -http_opts"
)


async def run_scenario(cluster, browser) -> None:
    header = f"headers='Authorization: Bearer {cluster.tokens['ingest']}'"
    ingest_url = f"http://{HOST}:{cluster.ports['gateway-1'] + 1}/v1/cmaf/final/manifest.mpd"
    cluster.helper_processes.append(subprocess.Popen(["ffmpeg", *OPTIONS.split(), header, ingest_url]))

    async def open_player(kind: str):
        name = "manifest.mpd" if kind == "dash.js" else "master.m3u8"
        return await browser.open_player(kind, f"{get_edge_url(cluster, 'edge-1')}/live/final/{name}")

    await wait_for_segment(cluster, 3)
    players = [await open_player(kind) for kind in PLAYERS]
    await asyncio.gather(*(player.require_playback() for player in players))
    start = get_time()
    await wait_for_segment(cluster, AUDIO_END_S // 2 + 8)
    players += [await open_player(kind) for kind in PLAYERS]
    await asyncio.sleep(20)
    for player in players:
        log_event(description := await player.describe(start))
        if not await player.wait_until_playing(4, 30 * (AUDIO_END_S + 16)):
            cluster.add_violation("freeze", description)
    playlist = (await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8")).body.decode()
    if playlist.count("TYPE=AUDIO") != 1 or 'DEFAULT=YES,AUTOSELECT=YES,LANGUAGE="spa"' not in playlist:
        cluster.add_violation("offer", playlist)


if __name__ == "__main__":
    run_player_case(run_scenario, edge_count=1)
