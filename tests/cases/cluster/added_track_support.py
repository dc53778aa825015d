"""Ingest helpers for the cases about added tracks and delayed requests."""

from history_support import *


def describe_track(name: str) -> dict:
    if name.startswith("a"):
        return {"name": name, "kind": "audio", "bandwidth": 128_000, "codecs": "mp4a.40.2"}
    return {"name": name, "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}


async def require_ingest(cluster, path, method="PUT", body=b"", **options) -> Response:
    """Repeats the request after a 503, and raises an error unless it succeeds."""
    for _ in range(5):
        response = await cluster.send_ingest(path, method, body, **options)
        if response.status != 503:
            break
    assert response.is_success, f"{method} {path}: {response.describe()}"
    return response


async def create_stream(cluster, stream: str, tracks) -> str:
    """Returns the path of the stream's epoch, with a final slash."""
    definition = {
        "target_duration_s": 2,
        "part_target_s": 0.334,
        "segment_duration_us": 2_000_000,
        "tracks": [describe_track(track) for track in tracks],
    }
    await require_ingest(cluster, stream, body=json.dumps(definition).encode())
    for track in tracks:
        await require_ingest(cluster, f"{stream}/tracks/{track}/init", body=f"init {track}".encode())
    return f"/live/{stream}/{json.loads((await require_ingest(cluster, stream, 'GET')).body)['epoch']}/"


async def add_track(cluster, stream: str, track: str, query="") -> None:
    await require_ingest(cluster, f"{stream}/tracks/{track}{query}", body=json.dumps(describe_track(track)).encode())
    await require_ingest(cluster, f"{stream}/tracks/{track}/init", body=f"init {track}".encode())


async def publish_parts(cluster, stream: str, tracks, indices, interval_s=0.0, part_bytes=2000, **options) -> None:
    for index in indices:
        for track in tracks:
            body = create_body(random.getrandbits(48), part_bytes)
            await require_ingest(
                cluster, f"{stream}/tracks/{track}/parts/{format_position(index)}", body=body, **options
            )
        await asyncio.sleep(interval_s)
