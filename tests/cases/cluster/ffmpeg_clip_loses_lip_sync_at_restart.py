"""In ffmpeg's copy of a clip with an encoder's restart, the audio after the restart is 10 s later than its video.

Promise: ffmpeg copies a finished clip in either format without options.
Trigger: the ffmpeg command of docs/encoders.md runs twice for 10 s. The documented command copies the ended stream.
Expected: the audio and the video of the copy end within 0.5 s of each other. --control: one run.
--one-input: ffmpeg reads both tracks from one input, and then corrects their jumps with one offset.
"""

import itertools
import subprocess
import sys

from archive_with_added_track_does_not_play import run_encoder
from support.browser import get_edge_url
from support.cluster import run_command
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case


def read_packet_times(path, stream: str) -> list[float]:
    command = f"ffprobe -v error -select_streams {stream} -show_entries packet=dts_time -of csv=p=0".split()
    return [float(line.strip(",")) for line in subprocess.check_output([*command, path], text=True).split()]


def run_ffmpeg(*arguments) -> int:
    return subprocess.run(["ffmpeg", "-nostdin", "-loglevel", "error", *arguments], timeout=60, check=False).returncode


async def run_scenario(cluster) -> None:
    for run in "a" if IS_CONTROL else "ab":
        await run_encoder(cluster, run, [144], "eng")
    await run_command(cluster, "stream", "end", "final")
    for name in ("master.m3u8", "manifest.mpd"):
        path = cluster.directory / f"{name}.mp4"
        url = f"{get_edge_url(cluster, 'edge-1', False)}/live/final/{name}?start=0"
        options = ["-i", url, "-map", "0:v:0", "-map", "1:a:0"] * ("--one-input" not in sys.argv)
        status = run_ffmpeg("-i", url, *options, "-c", "copy", path)
        video_s, audio_s = (read_packet_times(path, stream) for stream in "va")
        holes = [
            [pair for pair in itertools.pairwise(times) if pair[1] - pair[0] > 0.5] for times in (video_s, audio_s)
        ]
        log_event(f"{name}: exit status {status}, ends {video_s[-1]} and {audio_s[-1]}, holes {holes}")
        if status == 0 and abs(video_s[-1] - audio_s[-1]) > 0.5:
            cluster.add_violation("lip sync", f"{name}: video ends at {video_s[-1]} s, and audio at {audio_s[-1]} s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
