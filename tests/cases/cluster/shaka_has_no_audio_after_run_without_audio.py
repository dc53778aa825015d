"""After one encoder run without audio, Shaka plays the healthy live DASH stream without sound for a whole window.

Promise: a dead track stays in `manifest.mpd` if it is the only one of its kind (docs/playback-api.md, Dead tracks).
Trigger: ffmpeg sends video and audio, restarts for 8 s without audio, and restarts with both. Shaka then joins at the
live edge. LIVETIER_WEB names web/ after `npm ci`, and CHROMIUM the browser.
Expected: Shaka decodes audio and video. With --control, the second run has both. With kind=video it lacks the video.
--clip: the players start over in the second run.
"""

import asyncio
import re
import sys
import time

from support.browser import Browser, get_edge_url
from support.environment import HOST, IS_CONTROL, get_option, log_event
from support.ffmpeg import H264_OPTIONS, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.runner import run_case

STATE = """(video => ({ position_s: video.currentTime, audio_bytes: video.webkitAudioDecodedByteCount,
  video_bytes: video.webkitVideoDecodedByteCount }))(document.querySelector("video"))"""


def start_run(cluster, run: str, duration_s: int, missing_kind=None):
    tracks = {"video": f"-map 0:v {H264_OPTIONS} -g 60 -b:v 144k", "audio": "-map 1:a -c:a aac"}
    tracks.pop(missing_kind, None)
    sources = "-re -f lavfi -i testsrc2=s=256x144:r=30 -re -f lavfi -i sine=r=48000"
    command = f"ffmpeg -v fatal -nostdin {sources}".split()
    for name, options in tracks.items():
        command += f"{options} -t {duration_s} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"http://{HOST}:{cluster.get_gateway_port()}/v1/cmaf/final/run={run}/{name}/manifest.mpd")
    return cluster.start_process("ffmpeg", command)


async def run_scenario(cluster) -> None:
    await wait_for_exit(start_run(cluster, "a", 8))
    await wait_for_exit(start_run(cluster, "b", 8, None if IS_CONTROL else get_option("kind", "audio")))
    query = f"?start={time.time() - 4:.3f}" if "--clip" in sys.argv else ""
    start_run(cluster, "c", 90)
    await asyncio.sleep(12)
    manifest = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
    kinds = [re.findall(r'contentType="(\w+)"', period) for period in manifest.split("<Period")[1:]]
    log_event(f"the periods have the adaptation sets {kinds}")
    async with Browser() as browser:
        url = f"{get_edge_url(cluster, 'edge-1')}/live/final/manifest.mpd{query}"
        kinds = ("shaka", "shaka+helpers") if query else ("shaka", "shaka+helpers", "dash.js")
        players = [await browser.open_player(kind, url) for kind in kinds]
        await asyncio.sleep(12)
        for player in players:
            state, errors = await player.evaluate(STATE), (await player.get_observation())["errors"]
            log_event(f"{player.kind}: {state}, errors {errors}")
            for kind in ("audio", "video"):
                if not state[f"{kind}_bytes"]:
                    cluster.add_violation(f"no {kind}", f"{player.kind} has decoded no {kind}: {state}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
