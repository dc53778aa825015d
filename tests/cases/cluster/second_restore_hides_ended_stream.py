"""After a second restore, running edges answer 404 for an ended stream that the origins have.

Promise: P4a and P2d; docs/origin.md, "Restore from backups".
Trigger: the origins are restored from a backup in which the stream is live, and then from a newer one in which it
has ended. `--control` restores only the newer backup.
Expected: master.m3u8, dvr.m3u8 and manifest.mpd get 200.
"""

import signal

from added_track_support import *


async def run_scenario(cluster, is_control):
    async def create_backup(label):
        await asyncio.sleep(1)
        for origin in cluster.origins:
            cluster.signal_node(origin, signal.SIGSTOP)
        for origin in cluster.origins:
            shutil.copytree(cluster.get_data_directory(origin), cluster.directory / label / origin)
        for origin in cluster.origins:
            cluster.signal_node(origin, signal.SIGCONT)

    await create_stream(cluster, "match", ["v0"])
    await publish_parts(cluster, "match", ["v0"], range(12))
    await create_backup("older")
    await publish_parts(cluster, "match", ["v0"], range(12, 24))
    await require_ingest(cluster, "match/end", "POST")
    await create_backup("newer")
    await asyncio.sleep(2)
    for label in ["older"] * (not is_control) + ["newer"]:
        for origin in cluster.origins:
            cluster.kill_node(origin)
            cluster.wipe_disk(origin)
            shutil.copytree(cluster.directory / label / origin, cluster.get_data_directory(origin))
        for origin in cluster.origins:
            cluster.start_node(origin)
        await asyncio.sleep(8)
        assert await cluster.wait_until_ready(cluster.names), f"the nodes are not ready after restoring {label}"
    assert json.loads((await require_ingest(cluster, "match", "GET")).body)["ended"], "the stream has not ended"
    names = ["master.m3u8", "dvr.m3u8", "manifest.mpd"]
    responses = [await cluster.fetch_from_edge("edge-1", f"/live/match/{name}") for name in names]
    return [f"{name}: {response.describe()}" for name, response in zip(names, responses) if not response.is_success]


if __name__ == "__main__":
    run_case(run_scenario)
