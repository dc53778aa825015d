"""One origin is lost for good, another reboots with its disk, and the operator runs `livetier recover`.

Usage: forced_recovery.py [TRIAL_COUNT]
No acknowledged part was only on the lost disk, so nothing may be lost, and no rewind may get 404.
This adds to forced_recovery.py, which no longer needs a recovery. It has no live viewers, because a recovery gives the
stream a new epoch, and the playlists of the old one get 404.
"""

import asyncio
import random
import sys

from audit_support import *


async def read_history(publisher, edge: str) -> None:
    cluster = publisher.cluster
    client = Client(cluster, cluster.ports[edge] + 1)
    while True:
        upload = publisher.uploads[random.choice(publisher.tracks)][random.randrange(6 * 3000)]
        if not check_media(cluster, edge, upload.location, await client.send_request(upload.location), upload.body):
            await asyncio.sleep(0.1)


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, part_bytes=1000)
    await publisher.create_stream()
    await publisher.prefill_history(3000)
    publisher.start()
    cluster.set_links(cluster.shields, cluster.origins, delay_s=0.04)
    readers = [asyncio.create_task(read_history(publisher, edge)) for edge in cluster.edges * 8]
    for trial_index in range(int((sys.argv[1:] or [4])[0])):
        lost, restarted, _ = random.sample(cluster.origins, 3)
        violation_count = len(cluster.violations)
        await asyncio.sleep(2)
        cluster.kill_node(lost)
        await asyncio.sleep(1)
        links = [os.path.realpath(path) for path in Path(f"/proc/{cluster.processes[restarted].pid}/fd").iterdir()]
        cluster.kill_node(restarted)
        for link in (link for link in links if link.startswith("/dev/shm/livetier-")):
            os.remove(link)  # As a reboot does.
        cluster.start_node(restarted)
        await asyncio.sleep(3)
        process = await asyncio.create_subprocess_exec(
            BINARY,
            "recover",
            "--config",
            "livetier.toml",
            "--accept-data-loss",
            cwd=cluster.directory,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.DEVNULL,
        )
        log_event(f"recover exited with {await process.wait()}")
        await asyncio.sleep(6)
        log_event(f"trial {trial_index}: {len(cluster.violations) - violation_count} violations")
        cluster.restart_nodes([lost], wipe=True)
        await cluster.wait_until_ready(cluster.origins, 30)
    for reader in readers:
        reader.cancel()
    cluster.set_links(cluster.shields, cluster.origins)
    await empty_caches(cluster)
    await read_back_parts(publisher, "edge-1", max_age_s=60, sample_count=3000)


if __name__ == "__main__":
    run_audit(run_scenario)
