"""ffmpeg restarts with one more rendition, or one language more or fewer, and the tracks shift.

Usage: ladder_change_shifts_tracks.py [indexed] [--control]
Trigger: the first command of docs/encoders.md restarts with another ladder. With `indexed` it has one output, whose
tracks are named by their index.
Expected: the multivariant playlist lists the new ladder, and each track has only its own resolution or language.
With `indexed`, a video track keeps its name and may change its resolution.
--control: the ladder stays.
"""

import asyncio
import re
import subprocess
import sys

from support.environment import HOST, IS_CONTROL, create_run_path, log_event
from support.ffmpeg import H264_OPTIONS, count_decoded_frames
from support.gateway import GatewayCluster
from support.published import fetch_text, read_track
from support.runner import run_case

# stream -> the tracks of its two runs
LADDERS = {
    "add-video": (["160x90", "eng", "spa"], ["192x108", "160x90", "eng", "spa"]),
    "remove-audio": (["160x90", "eng", "spa"], ["160x90", "spa"]),
    "add-audio": (["160x90", "spa"], ["160x90", "eng", "spa"]),
}
# ffmpeg writes no language into the media, so the sample rate identifies it.
SAMPLE_RATES = {"eng": "48000", "spa": "44100"}
MUXER_OPTIONS = (
    "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 "
    "-format_options movflags=+cmaf+frag_discont -method PUT -ignore_io_errors 1 -http_opts auth_type=basic"
)


def start_encoder(cluster: GatewayCluster, stream: str, tracks: list[str], duration_s: int) -> subprocess.Popen:
    credentials = f"encoder:{cluster.tokens['ingest']}"
    url = f"http://{credentials}@{HOST}:{cluster.get_gateway_port()}/v1/cmaf/{create_run_path(stream)}"
    source = f"testsrc2=s=192x108:r=30:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1]"
    command, is_indexed = f"ffmpeg -v fatal -nostdin -re -f lavfi -i {source}", "indexed" in sys.argv
    for position, name in enumerate(tracks):
        index = position * is_indexed
        if name in SAMPLE_RATES:
            command += f" -map 0:a -ar:{index} {SAMPLE_RATES[name]} -metadata:s:{index} language={name}"
        else:
            command += f" -map 0:v -s:{index} {name}"
        output = f" {H264_OPTIONS} -g 60 -b:v 100k -c:a aac {MUXER_OPTIONS}"
        if not is_indexed:
            command += f"{output} -avoid_negative_ts disabled -init_seg_name init.mp4 -media_seg_name $Number$.m4s"
            command += f" {url}/{name}/manifest.mpd"
    command += f"{output} -avoid_negative_ts make_non_negative {url}/manifest.mpd" * is_indexed
    cluster.helper_processes.append(process := subprocess.Popen(command.split()))
    return process


def describe_section(init: bytes) -> str:
    command = "ffprobe -v quiet -show_entries stream=width,height,sample_rate -of csv=p=0:s=x -"
    text = subprocess.run(command.split(), input=init, capture_output=True, check=False).stdout.decode()
    return text.strip()


async def check_stream(cluster: GatewayCluster, stream: str, before: list[str], after: list[str]) -> None:
    await asyncio.to_thread(start_encoder(cluster, stream, before, 10).wait)
    await asyncio.sleep(2)
    await asyncio.to_thread(start_encoder(cluster, stream, after, 16).wait)
    text = await fetch_text(cluster, "master.m3u8", stream)
    listed = re.findall(r'RESOLUTION=(\w+).*\n.*?([^/\n]+)/\w+\.m3u8|LANGUAGE="(\w+)".*/([^/]+)/\w+\.m3u8', text)
    tracks = [(size or language, video or audio) for size, video, language, audio in listed]
    log_event(f"{stream}: {tracks}")
    if sorted(description for description, _ in tracks) != sorted(after):
        cluster.add_violation("ladder", f"{stream}: the playlist lists {tracks}, expected {after}")
    for description, track in tracks:
        segments = await read_track(cluster, track, stream)
        segments = [segment for segment in segments if not (segment.is_gap or segment.is_of_other_track)]
        may_change = "indexed" in sys.argv and description not in SAMPLE_RATES
        sections = {segment.init: segment for segment in segments[-7 * may_change :]}
        found = {describe_section(init + segment.body) for init, segment in sections.items()}
        if found != {SAMPLE_RATES.get(description, description)} or not count_decoded_frames(
            segments[-1].init + segments[-1].body
        ):
            cluster.add_violation("shifted", f"{stream}: track={track} is listed as {description}, and has {found}")
        if len(segments) < 7 + 5 * (description in before and not may_change):
            cluster.add_violation("lost", f"{stream}: track={track} has only {len(segments)} segments")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(
        *(
            check_stream(cluster, stream, before, before if IS_CONTROL else after)
            for stream, (before, after) in LADDERS.items()
        )
    )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
