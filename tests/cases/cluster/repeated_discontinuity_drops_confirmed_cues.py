"""A second copy of a discontinuity request, before the next part, discards the subtitles that were confirmed since the first.

Promise: a discontinuity has no effect when repeated before the next part, and confirmed cues reach viewers.
Trigger: a restarted encoder sends `POST .../discontinuity` to two origins, and one copy is delayed. After the other copy's
reply it posts its WebVTT file and gets 201. The delayed copy then arrives, and the parts follow. All requests have
`Livetier-Revision`. `--control` leaves the delayed copy out.
Expected: the cue is published, whatever the delayed copy gets.
"""

import asyncio
import json

from support.client import REVISION_HEADER, Response, require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import PartWriter

CUE_TEXT = "a confirmed cue"


async def send_with_revision(cluster, origin: str, suffix: str, revision: str, body=b"") -> Response:
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}", REVISION_HEADER: revision}
    port = cluster.ports[origin] + 1
    return await cluster.send_once(port, f"/v1/streams/final{suffix}", method="POST", body=body, headers=headers)


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    description = {"name": "english", "kind": "text", "bandwidth": 1000, "codecs": "wvtt"}
    require_success(await stream.send_request("PUT", "/tracks/english", json.dumps(description).encode()), "text track")
    revision = require_success(await stream.post_batch(12, 1000), "the first run").headers[REVISION_HEADER]
    reply = require_success(await send_with_revision(cluster, "origin-1", "/discontinuity", revision), "discontinuity")
    cues = f"WEBVTT\n\n00:00:02.500 --> 00:00:03.500\n{CUE_TEXT}\n".encode()
    cue_reply = await send_with_revision(
        cluster, "origin-1", "/tracks/english/cues", reply.headers[REVISION_HEADER], cues
    )
    log_event(f"the cues: {require_success(cue_reply, 'the cues').describe()}")
    if not IS_CONTROL:
        log_event(
            f"the delayed copy: {(await send_with_revision(cluster, 'origin-2', '/discontinuity', revision)).describe()}"
        )
    require_success(await stream.post_batch(24, 1000), "the second run")
    await asyncio.sleep(2)
    text = ""
    for msn in range(2, 5):
        response = await cluster.fetch_from_edge("edge-1", f"{stream.get_track_path('english')}s{msn}.vtt")
        text += require_success(response, f"text segment {msn}").body.decode()
    if CUE_TEXT not in text:
        cluster.add_violation("lost", f"the cue got {cue_reply.status}, but is in none of the text segments 2 to 4")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
