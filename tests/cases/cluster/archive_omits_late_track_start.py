"""A following archive omits the first segments of a track whose uploads begin late, and reports that it is complete.

Promise: the archive copies the stream from its window's start until it ends, with every track.
Trigger: the archive command follows a new stream. The video's first two segments are uploaded 3 s before the audio's,
which is within the 6 s after which a silent track is padded. `--control` uploads both at once.
Expected: each acknowledged segment is in the archive, or the command exits with 2.
"""

import asyncio

from support.archives import list_absent_segments
from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, root = RecordingWriter(cluster, "final", ["v0", "a0"]), cluster.directory / "archive"
    await writer.create_stream()
    if IS_CONTROL:
        await writer.send_segments("v0", range(2))
        await writer.send_segments("a0", range(2))
    process = start_command(cluster, "archive", "final", "--output", root)
    await asyncio.sleep(1)
    if not IS_CONTROL:
        await writer.send_segments("v0", range(2))
        await asyncio.sleep(3)
        await writer.send_segments("a0", range(2))
    for msn in range(2, 5):
        for track in ("v0", "a0"):
            await writer.send_segments(track, [msn])
        await asyncio.sleep(1)
    await writer.send_checked("POST", "/end")
    status, output = await wait_for_command(process)
    log_event(f"archive: status={status} {output.splitlines()[-1]}")
    for location, body in writer.bodies.items():
        if (await cluster.fetch_from_edge("edge-1", location)).body != body:
            raise RuntimeError(f"the edge does not serve {location}")
    if status == 0 and (absent := list_absent_segments(root, writer)):
        cluster.add_violation("gap", f"the edge serves these segments, and the complete archive lacks them: {absent}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
