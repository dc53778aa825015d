"""`livetier archive` records intact segments as lost when its connections are reset, and never copies them afterwards.

Promise: docs/archive.md (a gap only if "no origin has the bytes of a segment"; after a failure "it asks the next origin").
Trigger: the link from the command to the origins resets its connections every second for 12 s, and a segment takes longer
than that to cross it. All origins are healthy. The command is then run again over a good link. `--control` resets nothing.
Expected: the archive has all 12 segments.
"""

import asyncio

from support.archives import list_absent_segments
from support.cluster import HTTPS_OFFSET, LINK_RESET, Cluster, run_command
from support.commands import start_command, wait_for_command
from support.environment import IS_CONTROL, get_option, log_event, require_condition, wait_until
from support.runner import run_case
from support.writers import RecordingWriter

LINK_BYTES_PER_S = get_option("rate", 2_000_000)


async def run_scenario(cluster):
    writer, root = await RecordingWriter(cluster).create_stream(), cluster.directory / "archive"
    await writer.send_segments("v0", range(2))
    text = cluster.insert_proxies(cluster.config_path.read_text(), "operator", cluster.origins, HTTPS_OFFSET)
    cluster.config_path.write_text(text)
    cluster.set_links(["operator"], cluster.origins, bytes_per_s=LINK_BYTES_PER_S)
    process = start_command(cluster, "archive", "final", "--output", root)
    require_condition(await wait_until((root / "master.m3u8").exists, 30), "the command wrote no manifest")
    for msn in range(2, 12):
        await writer.send_segments("v0", [msn], 1_500_000)
    for _ in range(0 if IS_CONTROL else 12):
        await asyncio.sleep(0.9)
        cluster.set_links(["operator"], cluster.origins, LINK_RESET)
        await asyncio.sleep(0.1)
        cluster.set_links(["operator"], cluster.origins, bytes_per_s=LINK_BYTES_PER_S)
    await writer.send_checked("POST", "/end")
    status, output = await wait_for_command(process, 200)
    log_event(f"exit status {status}: {output[-700:]}")
    cluster.set_links(["operator"], cluster.origins)
    log_event((await run_command(cluster, "archive", "final", "--output", root))[1])
    if absent := list_absent_segments(root, writer):
        await run_command(cluster, "archive", "final", "--output", "other")
        require_condition(not list_absent_segments(cluster.directory / "other", writer), "the origins lack a segment")
        return f"the archive lacks {absent}, which the origins have"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1))
