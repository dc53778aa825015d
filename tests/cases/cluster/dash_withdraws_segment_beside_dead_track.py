"""While a track is dead, a new DASH period withdraws a listed segment of every track until that segment is complete.

Promise: a manifest lists each segment that has begun, and includes everything that was stored before the request.
Trigger: one of two audio tracks is dead. A rendition is added, and begins segment 8 just after the other tracks.
Expected: once every running track has begun segment 8, every manifest lists it.
--control: both audio tracks run.
"""

import json

from blackbox.manifest import parse_manifest
from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event, require_condition
from support.ingest import describe_track
from support.playlist import PARTS_PER_SEGMENT
from support.runner import run_case
from support.writers import LiveWriter

ADDED_MSN = 8
RUNNING_TRACKS = ["v0", "a0", "a1"] if IS_CONTROL else ["v0", "a0"]


async def fetch_newest_msn(cluster) -> int:
    response = require_success(await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd"), "manifest.mpd")
    return max(segment.number for segment in parse_manifest("", response.body.decode()).segments)


async def run_scenario(cluster) -> None:
    writer = await LiveWriter(cluster, "final", dict.fromkeys(["v0", "a0", "a1"], 500)).create_stream()
    await writer.send_parts(2 * PARTS_PER_SEGMENT)
    await writer.send_parts((ADDED_MSN - 2) * PARTS_PER_SEGMENT, RUNNING_TRACKS)
    await writer.send_checked("POST", f"/tracks/a1/gaps?next_msn={ADDED_MSN}")
    await writer.send_checked("PUT", f"/tracks/v1?from_msn={ADDED_MSN}", json.dumps(describe_track("v1")).encode())
    await writer.send_checked("PUT", "/tracks/v1/init", b"section")
    writer.part_bytes["v1"], writer.next_indices["v1"] = 500, ADDED_MSN * PARTS_PER_SEGMENT
    await writer.send_parts(1, RUNNING_TRACKS)
    require_condition(await fetch_newest_msn(cluster) == ADDED_MSN, f"segment {ADDED_MSN} is not listed")
    await writer.send_parts(1, ["v1"])
    for part_count in range(1, PARTS_PER_SEGMENT + 1):
        if (newest_msn := await fetch_newest_msn(cluster)) < ADDED_MSN:
            cluster.add_violation("withdrawn", f"after {part_count} parts, the manifest ends with segment {newest_msn}")
        await writer.send_live_parts(1, [*RUNNING_TRACKS, "v1"])
    log_event(f"the manifest ends with segment {await fetch_newest_msn(cluster)}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
