"""If a track of a named run changes its kind, its requests get 200, no later run is published, and `end` never replies.

Promise: a track that the stream cannot take gets 409, a restarted encoder follows, and `end` replies.
Trigger: no fault. Each request begins with its section. After 8 s, the run's track `second` has video instead of audio, with continuing
timestamps. After another 8 s the encoder restarts with a new run name and its first ladder.
Expected: the restarted encoder is published, and `end` replies within 20 s.
--control: track `second` stays audio.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_init

KINDS = {"first": "video", "second": "audio"}


async def send_segment(encoder: ScriptedEncoder, segment: int, kinds: dict[str, str]) -> None:
    for track, kind in kinds.items():
        body = build_init(kind) + b"".join(encoder.build_fragments(track, segment))
        encoder.statuses[track, segment] = (
            await encoder.cluster.upload_file(encoder.run_path, f"{track}.mp4", body)
        ).status
    await asyncio.sleep(1.9)


async def run_scenario(cluster: GatewayCluster) -> None:
    first, second = (ScriptedEncoder(cluster, run, run_path=f"final/run={run}") for run in "ab")
    for segment in range(8):
        await send_segment(first, segment, KINDS if segment < 4 or IS_CONTROL else dict.fromkeys(KINDS, "video"))
    await asyncio.sleep(2)
    for segment in range(5):
        await send_segment(second, segment, KINDS)
    log_event(f"statuses: {set(first.statuses.values())} and {set(second.statuses.values())}")
    await asyncio.sleep(4)
    if lost := list_lost_segments(second, "first", await read_tags(cluster, "first")):
        cluster.add_violation("unpublished", f"the segments {lost} of the restarted encoder got 200")
    headers = {"Authorization": f"Bearer {cluster.tokens['ingest']}"}
    port = cluster.ports["origin-1"] + 1
    if not (
        await cluster.send_once(port, "/v1/streams/final/end", method="POST", headers=headers, timeout_s=20)
    ).status:
        cluster.add_violation("hang", "`end` has not replied within 20 s")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
