"""Single requests of the ingest API. A name that starts with "a" is an audio track's, and with "t" a text track's."""

import asyncio
import json
import random

from .client import Response
from .cluster import Cluster
from .environment import get_time, require_condition


async def send_ingest(cluster: Cluster, path: str, method="PUT", body=b"") -> Response:
    """Sends one request for /v1/streams/`path` to origin-1."""
    return await cluster.send_to_origin(f"/v1/streams/{path}", method, body=body)


def describe_track(name: str) -> dict:
    if name.startswith("a"):
        return {"name": name, "kind": "audio", "bandwidth": 128_000, "codecs": "mp4a.40.2"}
    if name.startswith("t"):
        return {"name": name, "kind": "text", "bandwidth": 1000, "codecs": "wvtt"}
    return {"name": name, "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}


async def require_ingest(cluster: Cluster, path: str, method="PUT", body=b"") -> Response:
    """Repeats the request after a 503 or no reply for up to 15 s, and raises `SetupError` unless it succeeds."""
    deadline = get_time() + 15
    while (response := await send_ingest(cluster, path, method, body)).status in (0, 503) and get_time() < deadline:
        await asyncio.sleep(0.05)
    require_condition(response.is_success, f"{method} {path}: {response.describe()}")
    return response


async def create_stream(cluster: Cluster, stream: str, tracks, **definition) -> str:
    """Returns the path of the stream's epoch, with a final slash. `definition` replaces fields of the default."""
    definition = {"target_duration_s": 2, "part_target_s": 0.334, "segment_duration_us": 2_000_000, **definition}
    await require_ingest(
        cluster, stream, body=json.dumps(definition | {"tracks": [*map(describe_track, tracks)]}).encode()
    )
    for track in tracks:
        await require_ingest(cluster, f"{stream}/tracks/{track}/init", body=f"init {track}".encode())
    return f"/live/{stream}/{json.loads((await require_ingest(cluster, stream, 'GET')).body)['epoch']}/"


def format_position(index: int) -> str:
    """Returns the position and the parameters of part `index` in a track with 6 parts per segment."""
    return f"{index // 6}/{index % 6}?duration_us=333333&independent={int(index % 6 == 0)}&last={int(index % 6 == 5)}"


async def publish_parts(cluster: Cluster, stream: str, tracks, indices, interval_s=0.0, part_bytes=2000) -> None:
    for index in indices:
        for track in tracks:
            path = f"{stream}/tracks/{track}/parts/{format_position(index)}"
            await require_ingest(cluster, path, body=random.randbytes(part_bytes))
        await asyncio.sleep(interval_s)
