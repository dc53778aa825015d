"""A text track that is added after over 300 segments begins later than the video of the ended stream.

dash.js then starts with the text and skips the earlier video. hls.js takes the text playlist to begin with the video, so after
a seek it loads the wrong segments and shows no cue.
Expected: the text playlist and the video playlist begin with the same segment.
--archive: instead, every text segment in the DASH manifest of the stream's archive exists. Shaka drops the track after a 404.
--control: the stream has 30 segments.
"""

import asyncio
import json
import re
import subprocess
import sys

from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL
from support.gateway import GatewayCluster
from support.published import fetch_playlist
from support.runner import run_case

TEXT_TRACK = {"name": "english", "kind": "text", "codecs": "wvtt", "bandwidth": 1000}


async def run_command(cluster: GatewayCluster, arguments: str) -> None:
    command = [BINARY, *arguments.split(), *CONFIG_ARGUMENTS]
    await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, check=True)


async def check_playlists(cluster: GatewayCluster) -> None:
    text_msn, video_msn = [
        re.findall(r"MEDIA-SEQUENCE:(\d+)", await fetch_playlist(cluster, track))[0] for track in ("english", "v0")
    ]
    if text_msn != video_msn:
        cluster.add_violation("late text", f"the text begins with segment {text_msn}, and the video with {video_msn}")


async def check_archive(cluster: GatewayCluster) -> None:
    await run_command(cluster, "archive final --output archive")
    output_directory = cluster.directory / "archive"
    manifest = (output_directory / "manifest.mpd").read_text()
    templates = re.findall(r'media="([^"]+/english/[^"]+)" startNumber="(\d+)"', manifest)
    if not templates:
        raise RuntimeError("manifest.mpd has no text track")
    for template, start_number in templates:
        if not (output_directory / (path := template.replace("$Number$", start_number))).exists():
            cluster.add_violation("missing file", f"manifest.mpd names {path}, which does not exist")


async def run_scenario(cluster: GatewayCluster) -> None:
    await run_command(cluster, f"publish --stream final --demo --duration 2 --prefill {60 if IS_CONTROL else 700}")
    body = json.dumps(TEXT_TRACK).encode()
    response = await cluster.send_to_origin("/v1/streams/final/tracks/english", "PUT", body=body)
    if not response.is_success:
        raise RuntimeError(f"adding the text track: {response.describe()}")
    await run_command(cluster, "publish --stream final --demo --duration 6 --end")
    await (check_archive if "--archive" in sys.argv else check_playlists)(cluster)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
