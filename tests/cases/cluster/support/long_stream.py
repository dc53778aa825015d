"""A stream with a long filled window, and an ffmpeg encoder that continues it through a gateway."""

import subprocess
import time
from datetime import UTC, datetime

from .client import require_success
from .deployment import CONFIG_ARGUMENTS
from .environment import HOST, create_run_path
from .ffmpeg import H264_100K_OPTIONS, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from .gateway import GatewayCluster
from .playlist import PARTS_PER_SEGMENT
from .publisher import format_part_query
from .writers import PartWriter

VIDEO_TRACK = "v0"
BATCH_PART_COUNT = 252


async def create_long_stream(cluster: GatewayCluster, age_h: float) -> PartWriter:
    """Creates `final`, gives it a window of 24 hours, and writes `age_h` hours of video that end now."""
    writer = await PartWriter(cluster, "final", [VIDEO_TRACK], segment_duration_us=2_000_000).create_stream()
    cluster.run_command("stream", "set", "final", "--window", "86400", "--force", *CONFIG_ARGUMENTS)
    query = f"{format_part_query(0)}&date={datetime.fromtimestamp(time.time() - age_h * 3600, UTC):%Y-%m-%dT%H:%M:%SZ}"
    await writer.send_checked("PUT", f"/tracks/{VIDEO_TRACK}/parts/{query}", bytes(8))
    writer.positions[VIDEO_TRACK] = 1
    while remaining_count := int(age_h * 1800) * PARTS_PER_SEGMENT - writer.positions[VIDEO_TRACK]:
        require_success(await writer.post_batch(min(remaining_count, BATCH_PART_COUNT), 8), "a batch of history")
        writer.bodies.clear()
    return writer


def start_multilingual_encoder(cluster: GatewayCluster, languages: list[str]) -> subprocess.Popen:
    """Sends one rendition, and an audio track for each of `languages`."""
    url = f"http://encoder:{cluster.tokens['ingest']}@{HOST}:{cluster.get_gateway_port()}/v1/cmaf/{create_run_path('final')}"
    muxer = f"{UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts auth_type=basic"
    command = "ffmpeg -v fatal -nostdin -re -f lavfi -i testsrc2=s=160x90:r=30[out0];sine=r=48000[out1]"
    command += f" -map 0:v {H264_100K_OPTIONS} {muxer} {url}/{VIDEO_TRACK}/manifest.mpd"
    for language in languages:
        command += f" -map 0:a -c:a aac -metadata:s:a language={language} {muxer} {url}/{language}/manifest.mpd"
    return cluster.start_process("ffmpeg", command.split())
