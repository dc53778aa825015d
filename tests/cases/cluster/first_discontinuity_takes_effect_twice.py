"""A delayed copy of the discontinuity with which an encoder begins cuts the running stream and locks that encoder out.

Promise: a request takes effect at most once, and one writer of a new name needs no precondition.
Trigger: the only writer of a new name takes the stream with `POST .../discontinuity?writer=a` before its first part, and sends
no precondition. One copy of that request is delayed, and arrives inside the second segment. `--control` leaves the copy out.
Expected: the copy changes nothing, so the writer's next part gets 201 and the playlist has no discontinuity. A 428 for the
first discontinuity is also right.
"""

import json
import random
import re

from support.client import Client, Response, require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.publisher import format_part_query
from support.runner import run_case


async def send_once_only(cluster, origin: str, method: str, suffix: str, body=b"") -> Response:
    """Sends no precondition, and does not repeat the request after a 428."""
    client = Client(cluster, cluster.ports[origin] + 1)
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}"}
    response = await client.send_request(f"/v1/streams/final{suffix}", method, body, headers)
    client.close()
    return response


async def put_part(cluster, position: int) -> Response:
    suffix = f"/tracks/v0/parts/{format_part_query(position)}&writer=a"
    return await send_once_only(cluster, "origin-1", "PUT", suffix, random.randbytes(1000))


async def run_scenario(cluster) -> None:
    track = {"name": "v0", "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}
    definition = json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": [track]}).encode()
    require_success(await send_once_only(cluster, "origin-1", "PUT", "", definition), "stream creation")
    require_success(await send_once_only(cluster, "origin-1", "PUT", "/tracks/v0/init?writer=a", bytes(700)), "section")
    response = await send_once_only(cluster, "origin-1", "POST", "/discontinuity?writer=a")
    if response.status == 428:
        return log_event("the first discontinuity needs a precondition")
    require_success(response, "the first discontinuity")
    for position in range(8):
        location = require_success(await put_part(cluster, position), f"part {position}").headers["location"]
    if not IS_CONTROL:
        response = await send_once_only(cluster, "origin-2", "POST", "/discontinuity?writer=a")
        log_event(f"the delayed copy: {response.status} {response.body.decode()}")
    response = await put_part(cluster, 8)
    playlist = await cluster.fetch_from_edge("edge-1", location.rpartition("/")[0] + "/live.m3u8")
    durations = re.findall(r"#EXTINF:([\d.]+)", require_success(playlist, "the playlist").body.decode())
    log_event(f"the next part: {response.status} {response.body.decode()[:160]}; complete segments: {durations}")
    if response.status != 201 or len(durations) != 1:
        cluster.add_violation("twice", "the copy closed the open segment, and the writer's next part was refused")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
