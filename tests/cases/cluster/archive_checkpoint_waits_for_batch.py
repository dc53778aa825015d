"""An archive with a limited rate has no manifests for the time of 64 segments, and a stop loses that progress.

Promise: the manifests are rewritten every 10 s and play at any time, and a stopped command continues from them.
Trigger: a stream of 2 Mbit/s has 70 segments. The command runs with `--max-rate 6`, and gets SIGTERM after 25 s.
`--control` uses `--max-rate 40`.
Expected: master.m3u8 exists after 25 s.
"""

import asyncio

from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, root = RecordingWriter(cluster), cluster.directory / "archive"
    await writer.create_stream()
    for msn in range(0, 70, 10):
        await writer.send_segments("v0", range(msn, msn + 10), part_bytes=250_000)
    process = start_command(cluster, "archive", "final", "--output", root, "--max-rate", 40 if IS_CONTROL else 6)
    await asyncio.sleep(25)
    process.terminate()
    status, output = await wait_for_command(process)
    log_event(f"archive: status={status}, {len(list(root.rglob('*.m4s')))} segment files: {output}")
    if not (root / "master.m3u8").exists():
        cluster.add_violation("checkpoint", "the archive has no manifest after 25 s")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
