"""A few seconds of errors from S3 end the archive of a running stream.

Promise: the command follows the stream until it ends. docs/archive.md lists no failure of the output that ends it, and
it waits 30 minutes for the origins.
Trigger: a mock of S3 answers 503 for 25 s while the command follows a stream. `--control` leaves the errors out.
Expected: the command continues, exits with 0 at the stream's end, and the archive has every segment.
"""

import asyncio

from support.archives import list_absent_segments
from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, log_event
from support.mock_s3 import MockS3
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, mock = RecordingWriter(cluster), MockS3()
    await writer.create_stream()
    process = start_command(cluster, "archive", "final", "--output", "s3://bucket/final", environment=mock.environment)
    has_exited = False
    for msn in range(32):
        await writer.send_segments("v0", [msn])
        if msn == 4 and not mock.objects:
            raise RuntimeError("the command has written nothing")
        if msn in (4, 29) and not IS_CONTROL:
            mock.error_status = 503 if msn == 4 else None
            log_event(f"S3 error status: {mock.error_status}")
        if process.poll() is not None and not has_exited:
            has_exited = True
            log_event("the command has exited")
        await asyncio.sleep(1)
    await writer.send_checked("POST", "/end")
    status, output = await wait_for_command(process, 100)
    log_event(f"archive: status={status} {output.splitlines()[-1][:300]}")
    mock.copy_objects("/bucket/final/", root := cluster.directory / "archive")
    if (absent := list_absent_segments(root, writer)) or status != 0:
        cluster.add_violation("exit", f"status={status}, and the archive lacks {len(absent)} of 32 segments")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
