"""A resumed `livetier archive` asks for each of its old gaps before it copies a new segment.

Trigger: an archive has `lost=` (200) segments that no origin has. It is stopped, the stream continues, one origin is paused,
and the command is run again. The control pauses no origin.
Expected: the command has copied the new segments within 10 s.
"""

import asyncio

from support.archives import list_absent_segments
from support.cluster import Cluster
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition, wait_until
from support.runner import run_case
from support.writers import RecordingWriter


async def corrupt_segments(cluster, bodies) -> None:
    for name in cluster.origins:
        cluster.kill_node(name, is_quiet=True)
        for path in (cluster.get_data_directory(name) / "parts").glob("*.parts"):
            content = path.read_bytes()
            with open(path, "r+b") as file:
                for offset in (content.find(body[:100]) for body in bodies):
                    if offset >= 0:
                        file.seek(offset)
                        file.write(bytes(16))
    for name in cluster.origins:
        cluster.start_node(name)
    await cluster.wait_until_ready(cluster.origins, 10)


async def run_scenario(cluster):
    writer, root = await RecordingWriter(cluster).create_stream(), cluster.directory / "archive"
    lost_count = get_option("lost", 200)
    await writer.send_segments("v0", range(lost_count + 10))
    await asyncio.sleep(2)
    await corrupt_segments(cluster, [writer.segment_bodies.pop(("v0", msn)) for msn in range(2, 2 + lost_count)])
    started_at = get_time()
    status, text = await wait_for_command(
        start_command(cluster, "archive", "final", "--output", root, "--no-follow"), 60
    )
    log_event(f"first run: {status=} after {get_time() - started_at:.1f} s: {text[-200:]}")
    require_condition(status == 1, "the first run has found no loss")
    await writer.send_segments("v0", range(lost_count + 10, lost_count + 20))
    await writer.send_checked("POST", "/end")
    if not IS_CONTROL:
        cluster.pause_node(get_option("origin", "origin-3"))
        await asyncio.sleep(2)
    started_at, process = get_time(), start_command(cluster, "archive", "final", "--output", root)
    await wait_until(lambda: process.poll() is not None, get_option("timeout_s", 10))
    absent = list_absent_segments(root, writer)
    log_event(
        f"second run: status={process.poll()} after {get_time() - started_at:.1f} s, {len(absent)} segments absent"
    )
    return f"{len(absent)} new segments are not copied" if absent else None


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1, has_proxies=False))
