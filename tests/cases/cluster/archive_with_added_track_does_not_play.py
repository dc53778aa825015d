"""HLS players play none or half of an archive to which an encoder's restart has added a track.

Promise: an archive plays at any time, and a restart with another ladder keeps the stream and its window.
Trigger: ffmpeg sends for 10 s, and is restarted for 10 s with its English audio replaced by Spanish audio. With
`--rendition` the restart adds a video rendition instead. The ended stream is archived. `--control` changes nothing.
LIVETIER_WEB names web/ after `npm ci`, and CHROMIUM the browser.
Expected: hls.js and Shaka each play at least 15 s of the archive's 20 s. With `--dash`, Shaka and dash.js play its DASH
manifest, and ffmpeg saves all of that or fails with the name of the HLS playlist.
"""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

from support.browser import WEB_DIRECTORY
from support.cluster import run_command
from support.environment import BASE_PORT, HOST, IS_CONTROL, log_event
from support.ffmpeg import H264_OPTIONS, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_encoder(cluster, run: str, heights, language: str) -> None:
    """Runs the ffmpeg command of docs/encoders.md for 10 s."""
    video = f"-map 0:v {H264_OPTIONS} -g 60"
    tracks = {f"{height}p": f"{video} -s {height * 16 // 9}x{height} -b:v {height}k" for height in heights}
    tracks[language] = f"-map 0:a -c:a aac -metadata:s:a language={language}"
    command = [
        "ffmpeg",
        "-v",
        "fatal",
        "-nostdin",
        "-re",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=320x180:r=30[out0];sine=r=48000[out1]",
    ]
    for name, options in tracks.items():
        command += f"{options} -t 10 {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"http://{HOST}:{cluster.get_gateway_port()}/v1/cmaf/final/run={run}/{name}/manifest.mpd")
    await wait_for_exit(cluster.start_process("ffmpeg", command))


async def run_scenario(cluster) -> None:
    adds_rendition = "--rendition" in sys.argv and not IS_CONTROL
    await run_encoder(cluster, "a", [144], "eng")
    await run_encoder(cluster, "b", [144] + [180] * adds_rendition, "eng" if IS_CONTROL or adds_rendition else "spa")
    root = cluster.directory / "archive"
    for arguments in (["stream", "end", "final"], ["archive", "final", "--output", root]):
        status, output = await run_command(cluster, *arguments)
        if status != 0:
            raise RuntimeError(output)
    log_event((root / "master.m3u8").read_text())
    if "--dash" in sys.argv:
        command = ["ffmpeg", "-nostdin", "-i", root / "manifest.mpd", *["-map", "0:v:0", "-f", "framecrc", "-"]]
        copy = subprocess.run(command, capture_output=True, text=True, check=False)
        frame_count = copy.stdout.count("\n0,")
        log_event(f"ffmpeg: status {copy.returncode}, {frame_count} frames, {copy.stderr.splitlines()[-4:]}")
        if frame_count < 600 and (copy.returncode == 0 or "master-m3u8" not in copy.stderr):
            cluster.add_violation("incomplete copy", f"ffmpeg saved {frame_count} of 600 frames")
    driver = Path(__file__).parent / "support/archive_player.cjs"
    command = ["node", driver, WEB_DIRECTORY, root, str(BASE_PORT + 190), "40"]
    command += ["shaka-dash", "dash.js"] if "--dash" in sys.argv else ["hls.js", "shaka-hls"]
    output = (await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, check=True)).stdout
    log_event(output)
    for result in map(json.loads, output.splitlines()):
        if result["played_s"] < 15:
            cluster.add_violation("playback", f"{result['player']} played {result['played_s']:.1f} s of 20 s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
