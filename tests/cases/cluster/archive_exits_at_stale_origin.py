"""One origin that has missed a change of tokens ends the archive command, although the other two accept its token.

Promise: the command asks the next origin after a failure. docs/ingest-api.md: after a 401, first try another origin.
Trigger: a new admin token has reached origin-2 and origin-3, but not origin-1. `--control` gives it to all three.
Expected: the command exits with 0, as `livetier stream list` does.
"""

import asyncio

from support.cluster import Cluster, run_command
from support.commands import create_token
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import RecordingWriter


async def run_scenario(cluster) -> None:
    writer, path = RecordingWriter(cluster), cluster.get_config_path("origin-1")
    await writer.create_stream()
    await writer.send_segments("v0", range(3))
    earlier_text = path.read_text()
    create_token(cluster, "--scope", "admin", "--save")
    if not IS_CONTROL:
        path.write_text(earlier_text)
    await asyncio.sleep(2.5)
    log_event(f"stream list: {await run_command(cluster, 'stream', 'list')}")
    status, output = await run_command(
        cluster, "archive", "final", "--output", cluster.directory / "archive", "--no-follow"
    )
    log_event(f"archive: status={status} {output}")
    if status != 0:
        cluster.add_violation("exit", "the command has not asked another origin")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
