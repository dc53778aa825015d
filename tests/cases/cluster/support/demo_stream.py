"""The stream of `livetier publish --demo`, and the dates of its segments."""

import asyncio
import time

from blackbox.playlist import parse_media_playlist, parse_multivariant

from .browser import wait_for_segment
from .client import require_success
from .cluster import Cluster
from .deployment import CONFIG_ARGUMENTS
from .environment import BINARY

STREAM = "final"
SEGMENT_DURATION_S = 2


async def start_demo(cluster: Cluster, prefill_s=40, options=()) -> None:
    """Publishes the built-in clip, and returns once its history is complete."""
    command = [BINARY, "publish", *CONFIG_ARGUMENTS, "--stream", STREAM, "--demo", f"--prefill={prefill_s}", *options]
    cluster.start_process("publish", command)
    await wait_for_segment(cluster, prefill_s // SEGMENT_DURATION_S + 1)


async def fetch_document(cluster: Cluster, path: str) -> str:
    return require_success(await cluster.fetch_from_edge("edge-1", path), path).body.decode()


async def fetch_playlist_paths(cluster: Cluster, file_name: str) -> dict[str, str]:
    """Returns the paths of one video playlist and one audio playlist of a multivariant playlist."""
    path = f"/live/{STREAM}/{file_name}"
    variants, renditions = parse_multivariant(path, await fetch_document(cluster, path))
    return {"video": variants[-1]["URI"], "audio": next(item["URI"] for item in renditions if item["TYPE"] == "AUDIO")}


def parse_segment_dates(text: str) -> dict[int, tuple[float, float]]:
    """Returns the Unix times of the start and the end of each complete segment, by media sequence number."""
    segments = parse_media_playlist("", text).segments
    return {segment.msn: (segment.date, segment.date + segment.duration_s) for segment in segments if segment.path}


async def fetch_segment_dates(cluster: Cluster) -> dict[str, dict[int, tuple[float, float]]]:
    paths = await fetch_playlist_paths(cluster, "dvr.m3u8")
    return {kind: parse_segment_dates(await fetch_document(cluster, path)) for kind, path in paths.items()}


async def sleep_until(unix_time_s: float) -> None:
    await asyncio.sleep(max(0.0, unix_time_s - time.time()))
