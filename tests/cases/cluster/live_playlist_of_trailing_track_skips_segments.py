"""The live playlist of a track that trails in a backlog drops the segments that its viewer needs next.

Trigger: after an outage of 80 s, a publisher uploads its backlog as one batch for each track, the video first. A viewer joins between the
two batches, and then reloads its audio playlist. In the control, the viewer joins before both.
Expected: the reload lists the segment that follows the viewer's previous playlist.
"""

import asyncio
import os
import re

from blackbox.playlist import parse_media_playlist
from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.ingest import create_stream, require_ingest
from support.publisher import format_part_query
from support.runner import run_case


async def upload_batch(cluster: Cluster, track: str, msns: range) -> None:
    positions = range(6 * msns.start, 6 * msns.stop)
    body = b"".join(f"{format_part_query(position)} 500\n".encode() + os.urandom(500) for position in positions)
    await require_ingest(cluster, f"final/tracks/{track}/parts", "POST", body)


async def fetch_text(cluster: Cluster, path: str) -> str:
    return require_success(await cluster.fetch_from_edge("edge-1", f"/live/final/{path}"), path).body.decode()


async def find_bug(cluster: Cluster) -> str | None:
    await create_stream(cluster, "final", ["v0", "a0"])
    await asyncio.gather(*(upload_batch(cluster, track, range(232, 252)) for track in ("v0", "a0")))
    if not IS_CONTROL:
        await upload_batch(cluster, "v0", range(252, 292))
    path = re.search(r"\w+/a0/[\w-]+\.m3u8", await fetch_text(cluster, "master.m3u8"))[0]
    next_msn = parse_media_playlist("", await fetch_text(cluster, path)).segments[-1].msn + 1
    if IS_CONTROL:
        await upload_batch(cluster, "v0", range(252, 292))
    await upload_batch(cluster, "a0", range(252, 292))
    reload = await fetch_text(cluster, f"{path}?_HLS_msn={next_msn}&_HLS_part=0")
    first_msn = parse_media_playlist("", reload).segments[0].msn
    log_event(f"{path}: {next_msn=} {first_msn=}")
    return f"the reload for segment {next_msn} begins at {first_msn}" if first_msn > next_msn else None


if __name__ == "__main__":
    run_case(find_bug, Cluster(shield_count=1, edge_count=1))
