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


def list_unrecorded_segments(deployment, encoder, published_tags=None) -> list[str]:
    """Returns a violation for each confirmed segment of a `TaggedEncoder` that is neither recorded nor published whole."""
    port, token = deployment.nodes["origin-1"].base_port + 1, deployment.read_token("admin")
    tags = {track: list_recorded_tags(fetch_recordings(port, token, track)) for track in encoder.inits}
    for track, published in (published_tags or {}).items():
        tags[track] += published
    return [
        f"{track}: segment {segment} got 200 and is not recorded"
        for (track, segment), status in encoder.statuses.items()
        if status == 200 and any((encoder.run, segment, index) not in tags[track] for index in range(6))
    ]
