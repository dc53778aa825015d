"""With --ladder, a change of an SRT feed's aspect ratio stretches the picture for the rest of the connection.

Promise: the bridge publishes its input, and `--ladder` scales it (docs/bridge.md).
Trigger: MPEG-2 video changes from 16:9 to 4:3 after 6 s, as standard definition channels do between programmes. Both
parts show a white square.
Expected: the square of the last published frame is displayed with a ratio of width to height within 10% of 1.
--control: the feed is 4:3 from its start.
"""

import subprocess

from support.bridge import BRIDGE_PORT
from support.bridge_feeds import DecodableTrack, capture_ffmpeg, is_clear_refusal, read_bridged_tracks, start_bridge
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt


def encode_part(display_width: int, start_s: float):
    picture = f"color=s={display_width}x144:r=25:d=6,drawbox=40:32:80:80:white:fill,scale=180:144"
    options = f"-c:v mpeg2video -aspect {display_width}:144 -c:a mp2 -pes_payload_size 0 -output_ts_offset {start_s}"
    return parse_transport_stream(
        capture_ffmpeg(f"-f lavfi -i {picture} -f lavfi -i sine=d=6 {options} -f mpegts -"), start_s
    )


def measure_square_ratio(data: bytes) -> float:
    command = [
        "ffprobe",
        "-v",
        "quiet",
        "-show_entries",
        "frame=width,height,sample_aspect_ratio",
        "-of",
        "csv=p=0",
        "-",
    ]
    width, height, sample_ratio = (
        subprocess.run(command, input=data, capture_output=True, check=False).stdout.decode().split()[-1].split(",")[:3]
    )
    width, height = int(width), int(height)
    sample_width, sample_height = map(int, sample_ratio.replace("N/A", "1:1").split(":"))
    pixels = DecodableTrack([data]).decode_media(f"-s {width}x{height} -pix_fmt gray -f rawvideo")[-width * height :]
    white = [divmod(index, width) for index, value in enumerate(pixels) if value > 127]
    return len({x for _, x in white}) * sample_width / sample_height / len({y for y, _ in white})


def find_violations(cluster):
    packets = encode_part(192 if IS_CONTROL else 256, 0) + encode_part(192, 6.1)
    bridge = start_bridge(cluster, "srt", "--ladder")
    stayed_connected = send_srt(BRIDGE_PORT, packets)
    tracks = read_bridged_tracks(bridge)
    if (
        not is_clear_refusal(bridge, stayed_connected)
        and abs((ratio := measure_square_ratio(tracks["144p"].periods[-1])) - 1) > 0.1
    ):
        yield f"the square is displayed with a ratio of {ratio:.2f}"


if __name__ == "__main__":
    run_case(find_violations, GatewayCluster())
