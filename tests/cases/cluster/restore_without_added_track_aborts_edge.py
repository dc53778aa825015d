"""Edges abort when the origins continue from a state that lacks a track that was added later.

Promise: docs/origin.md, "New epochs after a loss" and "Restore from backups": running edges follow the new epoch,
and lost media gets 404.
Trigger: the origins are restored from copies that precede `PUT .../tracks/a0`, while a DASH viewer at each edge waits
for the next segment of a0, with the `hold=true` of its manifest. `--control` adds the track before the copies.
Expected: both edges keep running, and answer every request.
"""

import signal

from added_track_support import *


async def run_scenario(cluster, is_control):
    directory = await create_stream(cluster, "match", ["v0"])
    await publish_parts(cluster, "match", ["v0"], range(6), 0.1)
    if is_control:
        await add_track(cluster, "match", "a0")
    for origin in cluster.origins:
        cluster.signal_node(origin, signal.SIGSTOP)
    for origin in cluster.origins:
        shutil.copytree(cluster.get_data_directory(origin), cluster.directory / "backup" / origin)
    for origin in cluster.origins:
        cluster.signal_node(origin, signal.SIGCONT)
    if not is_control:
        await add_track(cluster, "match", "a0")
    await publish_parts(cluster, "match", ["v0", "a0"], range(6, 18), 0.2)

    async def request_segment(edge):
        while (await cluster.fetch_from_edge(edge, directory + "a0/s3.m4s?hold=true")).status == 503:
            pass

    viewers = asyncio.gather(*map(request_segment, cluster.edges))
    for origin in cluster.origins:
        cluster.kill_node(origin)
        cluster.wipe_disk(origin)
        shutil.copytree(cluster.directory / "backup" / origin, cluster.get_data_directory(origin))
    await asyncio.sleep(2)
    for origin in cluster.origins:
        cluster.start_node(origin)
    assert await cluster.wait_until_ready(cluster.origins), "the origins are not ready after the restore"
    await asyncio.wait_for(viewers, 30)
    await asyncio.sleep(2)
    violations = []
    for edge in cluster.edges:
        if (status := cluster.processes[edge].poll()) is not None:
            panic = re.search(r"panicked.*\n.*", (cluster.directory / f"{edge}.log").read_text())
            violations.append(f"{edge} exited with status {status}: {panic and panic[0]}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario)
