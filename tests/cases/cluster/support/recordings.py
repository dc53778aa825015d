"""Reads what the origins have recorded of a stream's encoder runs, whether or not they published it."""

import json
import urllib.request

from .scripted_encoder import TAG_PATTERN


def fetch_recordings(origin_port: int, admin_token: str, track: str, stream="final") -> bytes:
    """Returns the recordings of `track` in all sources, joined."""

    def fetch_body(suffix: str) -> bytes:
        url = f"http://127.0.0.1:{origin_port}/v1/streams/{stream}/sources{suffix}"
        request = urllib.request.Request(url, headers={"Authorization": f"Bearer {admin_token}"})
        with urllib.request.urlopen(request, timeout=20) as response:
            return response.read()

    sources = json.loads(fetch_body(""))["sources"]
    names = [
        source["id"]
        for source in sources
        if any(other["name"] == track and other["ranges"] for other in source["tracks"])
    ]
    return b"".join(fetch_body(f"/{name}/tracks/{track}") for name in names)


def fetch_cluster_recordings(cluster, track: str, stream="final") -> bytes:
    return fetch_recordings(cluster.ports["origin-1"] + 1, cluster.tokens["admin"], track, stream)


def list_recorded_tags(recordings: bytes) -> list[tuple[str, int, int]]:
    """Returns (run, segment, index) of each fragment of a scripted encoder."""
    return [(run.decode(), int(segment), int(index)) for run, _, segment, index in TAG_PATTERN.findall(recordings)]
