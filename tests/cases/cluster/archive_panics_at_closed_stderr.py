"""A following `livetier archive` panics when it cannot print its progress.

Promise: docs/archive.md (it follows the stream until it ends), docs/operations.md (the exit statuses).
Trigger: its standard error stops taking writes. By default it is a terminal that closes, as after `livetier archive ... &`,
`disown` and a logout. With `kind=full` it is a log file on a full disk, and with `kind=pipe` a pipe whose reader has exited.
`--control` leaves the terminal open.
Expected: the archive has all segments, and the exit status is 0.
"""

import asyncio
import os
import subprocess

from support.archives import list_absent_segments
from support.cluster import Cluster, run_command
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, require_condition, wait_until
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster):
    writer, root = await RecordingWriter(cluster).create_stream(), cluster.directory / "archive"
    await writer.send_segments("v0", range(3))
    kind = get_option("kind", "terminal")
    reader, output = os.pipe() if kind == "pipe" else os.openpty()
    output = os.open("/dev/full", os.O_WRONLY) if kind == "full" else output
    command = [BINARY, "archive", "final", "--output", root, *CONFIG_ARGUMENTS]
    process = subprocess.Popen(command, cwd=cluster.directory, stdout=subprocess.DEVNULL, stderr=output)
    cluster.helper_processes.append(process)
    require_condition(await wait_until((root / "master.m3u8").exists, 30), "the command wrote no manifest")
    await asyncio.sleep(1)
    if not IS_CONTROL:
        os.close(reader)
    for msn in range(3, 11):
        await writer.send_segments("v0", [msn])
        await asyncio.sleep(2)
    await run_command(cluster, "stream", "end", "final")
    status = await asyncio.to_thread(process.wait, 30)
    if (absent := list_absent_segments(root, writer)) or status != 0:
        return f"the exit status is {status}, and the archive lacks {len(absent)} of 11 segments"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1, has_proxies=False))
