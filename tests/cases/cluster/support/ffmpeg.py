"""ffmpeg as an encoder."""

import asyncio
import re
import subprocess

from .boxes import build_box, split_boxes
from .deployment import Deployment
from .environment import create_run_path

H264_OPTIONS = "-c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -sc_threshold 0"
VIDEO_SOURCE = "-f lavfi -i testsrc2=s=160x90:r=30"
AUDIO_SOURCE = "-f lavfi -i sine=r=48000"
H264_60K_OPTIONS = f"{H264_OPTIONS} -g 60 -b:v 60k"
H264_100K_OPTIONS = f"{H264_OPTIONS} -g 60 -b:v 100k"
STREAMING_OPTIONS = "-streaming 1 -ldash 1"
DASH_OUTPUT = (
    "-f dash -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 "
    "-format_options movflags=+cmaf -method PUT -ignore_io_errors 1"
)

X264 = "-c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -pix_fmt yuv420p"
FIXED_GOP = f"{X264} -g 60 -sc_threshold 0"
# The two output forms of docs/encoders.md.
DASH_MUXER = (
    "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 "
    "-use_timeline 0 -format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative "
    "-method PUT -ignore_io_errors 1"
)
# Keeps negative and shifted timestamps, as one output for each track needs.
UNSHIFTED_DASH_MUXER = DASH_MUXER.replace("make_non_negative", "disabled")
TRACK_FILE_NAMES = "-init_seg_name init.mp4 -media_seg_name $Number$.m4s"
MP4_MUXER = "-f mp4 -frag_duration 333000 -movflags +cmaf+empty_moov+delay_moov+default_base_moof"


def start_dash_output(
    deployment: Deployment, arguments: str, run_path: str, gateway="gateway-1", token=None
) -> subprocess.Popen:
    """Starts ffmpeg with `arguments`, which are separated by spaces and select the DASH muxer. It uploads to `gateway`."""
    headers = f"headers='Authorization: Bearer {token or deployment.read_token('ingest')}'"
    url = f"{deployment.get_http_url(gateway)}/v1/cmaf/{run_path}/manifest.mpd"
    command = ["ffmpeg", "-v", "error", "-nostdin", *arguments.split(), "-http_opts", headers, url]
    return deployment.start_process("ffmpeg", command)


def start_dash_encoder(
    deployment: Deployment,
    duration_s: float,
    options="",
    stream="final",
    is_paced=True,
    video_options=H264_OPTIONS,
    maps="-map 0:v -map 0:a",
    gateway="gateway-1",
) -> subprocess.Popen:
    """Encodes one small rendition and audio for `duration_s`. `options` override the output options."""
    source = f"testsrc2=s=96x64:r=30:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1]"
    arguments = f"{'-re' * is_paced} -f lavfi -i {source} {maps} {video_options} -g 60 -c:a aac {DASH_OUTPUT} {STREAMING_OPTIONS} {options}"
    return start_dash_output(deployment, arguments, create_run_path(stream), gateway)


def start_audio_encoder(deployment: Deployment, stream: str, token: str) -> None:
    arguments = f"-re -f lavfi -i sine=r=48000 -t 300 -c:a aac {DASH_OUTPUT} {STREAMING_OPTIONS}"
    start_dash_output(deployment, arguments, stream, token=token)


async def wait_for_exit(process: subprocess.Popen) -> None:
    while process.poll() is None:
        await asyncio.sleep(0.1)


def encode_track(options: str, duration_s: float, fragment_us=333_000, movflags="") -> tuple[bytes, list[bytes]]:
    """Runs ffmpeg with the input and codec `options`. Returns the initialization section and the fragments."""
    command = (
        f"ffmpeg -v error -nostdin {options} -t {duration_s} -f mp4 -frag_duration {fragment_us} "
        f"-movflags +cmaf+empty_moov+delay_moov+default_base_moof+skip_trailer{movflags} -"
    )
    boxes = [
        build_box(*box) for box in split_boxes(subprocess.run(command.split(), check=True, capture_output=True).stdout)
    ]
    return b"".join(boxes[:2]), [boxes[index] + boxes[index + 1] for index in range(2, len(boxes) - 1, 2)]


def count_decoded_frames(data: bytes) -> int:
    probe = subprocess.run(
        ["ffprobe", "-v", "quiet", "-show_entries", "frame=pts", "-of", "csv=p=0", "-"],
        input=data,
        capture_output=True,
        check=False,
    )
    return len(re.findall(rb"^-?\d+", probe.stdout, re.MULTILINE))


async def run_ffmpeg(deployment: Deployment, arguments: str) -> None:
    command = ["ffmpeg", "-v", "error", "-nostdin", "-y", *arguments.split()]
    await asyncio.to_thread(subprocess.run, command, cwd=deployment.directory, check=True)


async def encode_source(
    deployment: Deployment, file_name: str, duration_s: float, size="160x90", options="-b:v 200k", audio="-c:a aac"
) -> None:
    """Writes 30 frames a second of H.264 with a key frame every 2 s, and a tone."""
    await run_ffmpeg(
        deployment,
        f"-f lavfi -i testsrc2=s={size}:r=30:d={duration_s} -f lavfi -i sine=r=48000:d={duration_s} "
        f"{H264_OPTIONS} -g 60 {options} {audio} {file_name}",
    )
