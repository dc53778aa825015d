"""ffmpeg commands and read-back of real media, for the cases with stock encoder settings."""

from __future__ import annotations

import asyncio
import json
import re
import struct
import subprocess
import time
from collections.abc import Iterator

from audit_support import HOST, log_event
from gateway_support import GatewayCluster, read_track
from run_names import create_run_path

H264_OPTIONS = "-c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -sc_threshold 0"


def start_dash_encoder(
    cluster: GatewayCluster,
    duration_s: float,
    options: str = "",
    stream: str = "final",
    is_paced: bool = True,
    video_options: str = H264_OPTIONS,
    maps: str = "-map 0:v -map 0:a",
    gateway: str = "gateway-1",
) -> subprocess.Popen:
    """Starts the first command of docs/encoders.md with one small rendition. `options` override its output options."""
    source = f"testsrc2=s=96x64:r=30:d={duration_s}[out0];sine=r=48000:d={duration_s}[out1]"
    output_options = (
        f"{maps} {video_options} -g 60 -c:a aac -f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration "
        f"-frag_duration 0.333 -use_timeline 0 -format_options movflags=+cmaf -method PUT -ignore_io_errors 1 {options}"
    )
    process = subprocess.Popen(
        [
            "ffmpeg",
            "-v",
            "fatal",
            "-nostdin",
            *["-re"] * is_paced,
            "-f",
            "lavfi",
            "-i",
            source,
            *output_options.split(),
            "-http_opts",
            f"headers='Authorization: Bearer {cluster.tokens['ingest']}'",
            f"http://{HOST}:{cluster.get_gateway_port(gateway)}/v1/cmaf/{create_run_path(stream)}/manifest.mpd",
        ]
    )
    cluster.helper_processes.append(process)
    return process


def iterate_boxes(data: bytes) -> Iterator[tuple[str, bytes]]:
    offset = 0
    while offset + 8 <= len(data):
        size, kind = struct.unpack_from(">I4s", data, offset)
        yield kind.decode(), data[offset + 8 : offset + size]
        offset += size


def find_box(data: bytes, path: str) -> bytes:
    for name in path.split("/"):
        data = next(content for kind, content in iterate_boxes(data) if kind == name)
    return data


async def count_published_samples(cluster: GatewayCluster, track: str, stream: str = "final") -> int:
    """Logs each segment's sample count, with "|" for a discontinuity, and returns their sum."""
    segments, words, total_count = await read_track(cluster, track, stream), [], 0
    for previous, segment in zip([None, *segments], segments):
        sample_count = sum(
            int.from_bytes(find_box(content, "traf/trun")[4:8], "big")
            for kind, content in iterate_boxes(segment.body)
            if kind == "moof"
        )
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        words.append("gap" if segment.is_gap else str(sample_count))
        total_count += sample_count
    log_event(f"{stream}/{track}: {' '.join(words)}")
    return total_count


async def check_dash_live_number(cluster: GatewayCluster, stream: str = "final") -> None:
    """Adds a violation if the segment that the MPD makes current is over 2 segments from the origins' position."""
    text = (await cluster.fetch_from_edge("edge-1", f"/live/{stream}/manifest.mpd")).body.decode()
    period = text.rpartition("<Period")[2]
    start_s, duration_us, start_number = (
        float(re.search(pattern, period)[1])
        for pattern in (r'start="PT([\d.]+)S"', r' duration="(\d+)"', r'startNumber="(\d+)"')
    )
    live_number = int(start_number + (time.time() - start_s) // (duration_us / 1e6))
    next_msn = json.loads((await cluster.send_to_origin(f"/v1/streams/{stream}")).body)["tracks"][0]["next_msn"]
    message = (
        f"the last period starts {start_s - time.time():+.1f} s from now with duration={duration_us:.0f}, "
        f"so the MPD's live segment is {live_number}; the origins are at next_msn={next_msn}"
    )
    if abs(live_number - next_msn) > 2:
        cluster.add_violation("DASH timeline", message)
    else:
        log_event(message)


async def wait_for_exit(process: subprocess.Popen) -> None:
    while process.poll() is None:
        await asyncio.sleep(0.1)
