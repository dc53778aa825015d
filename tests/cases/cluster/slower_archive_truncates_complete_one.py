"""A second `livetier archive` completes an archive, and the first command then cuts it short for good.

Promise: docs/archive.md (no command replaces a later checkpoint of another).
Trigger: an archive runs too slowly at its `--max-rate`. The operator runs the command again with a higher rate, and deletes
the stream once a command has said "It is complete". The first command is still running. With `kind=signal`, the operator
stops it with SIGTERM before the deletion. `store=s3` writes to a mock of S3. `--control` stops the first command before the second starts.
Expected: the archive has all 60 segments. If the second command refuses, it does so until the first is stopped.
"""

import asyncio

from support.archives import list_absent_segments
from support.cluster import Cluster, run_command
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, get_option, log_event, require_condition, wait_until
from support.mock_s3 import MockS3
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster):
    writer, root = await RecordingWriter(cluster).create_stream(), cluster.directory / "archive"
    mock = MockS3()
    output = "s3://bucket/final" if get_option("store", "") == "s3" else root

    def start_archive(*flags):
        return start_command(cluster, "archive", "final", "--output", output, *flags, environment=mock.environment)

    def has_manifest() -> bool:
        return (root / "master.m3u8").exists() or "/bucket/final/master.m3u8" in mock.objects

    await writer.send_segments("v0", range(60), 60_000)
    await run_command(cluster, "stream", "end", "final")
    first = start_archive("--max-rate", 1)
    require_condition(await wait_until(has_manifest, 30), "the first command wrote no manifest")
    if IS_CONTROL:
        first.terminate()
        await asyncio.sleep(1)
    status, text = await wait_for_command(start_archive())
    log_event(text)
    if status == 2 and "another command" in text:
        first.terminate()
        await asyncio.to_thread(first.wait, 30)
        status, text = await wait_for_command(start_archive())
    require_condition(status == 0, f"the second command has failed: {text}")
    if get_option("kind", "") == "signal":
        first.terminate()
    await run_command(cluster, "stream", "delete", "final")
    log_event(f"the first command: {await wait_for_command(first)}")
    mock.copy_objects("/bucket/final/", root)
    if absent := list_absent_segments(root, writer):
        return f"the archive that was complete no longer lists {len(absent)} of 60 segments"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1, has_proxies=False))
