"""An origin never catches up if a snapshot's transfer takes longer than the leader's compaction interval.

Promises: OR-6 (an origin with an empty disk catches up) and OR-10 (ready means that it holds every committed part).
Trigger: origin-3 starts with an empty disk. Each connection from its peers carries at most 1.2 MB/s, the snapshot has 4 MB, and the live
stream needs 0.03 MB/s. `origin.snapshot_log_bytes` is 4096, so that the leader compacts its log every second or two. With the default
of 4 MiB the same ratio needs a thousand times the rate of parts.
Expected: origin-3 answers a read of the stream's state within 40 s.
--control keeps the default of `origin.snapshot_log_bytes`.
"""

from origin_support import Stream, require_success, send_ingest
from suspects_support import *


async def run_scenario(cluster) -> None:
    proxies = await start_with_proxies(cluster, [("origin-3", "origin-1"), ("origin-3", "origin-2")])
    ballast = await Stream(cluster, "ballast", tracks=[f"v{index}" for index in range(17)]).create()
    for track in ballast.tracks:
        require_success(
            await ballast.send_request("PUT", f"/tracks/{track}/init", random.randbytes(256 << 10)), "init upload"
        )
    publisher = Publisher(cluster, track_count=10, part_bytes=1000)
    await publisher.create_stream()
    publisher.origin_order = cluster.origins[:2]
    publisher.start()
    await asyncio.sleep(2)
    for proxy in proxies:
        proxy.download_bytes_per_s = 1_200_000
    cluster.restart_nodes(["origin-3"], wipe=True)
    start_time = get_time()
    ready_count = 0
    while get_time() < start_time + 40:
        is_ready = await cluster.is_ready("origin-3")
        response = await send_ingest(cluster, "origin-3", "GET", "/v1/streams/final", timeout_s=1)
        if response.is_success:
            return log_event(f"origin-3 answers a read after {get_time() - start_time:.1f} s")
        ready_count += is_ready
        cluster.counts["failed reads"] += 1
        await asyncio.sleep(0.5)
    snapshot_count = (cluster.directory / "origin-3.log").read_text().count("installed a peer's snapshot")
    cluster.add_violation(
        "recovery",
        f"origin-3 answers no read in 40 s and has installed {snapshot_count} snapshots; "
        f"/readyz was 200 before {ready_count} of {cluster.counts['failed reads']} failed reads",
    )


if __name__ == "__main__":
    run_audit(
        run_scenario,
        start_cluster=False,
        shield_count=1,
        edge_count=1,
        settings="" if IS_CONTROL else "[origin]\nsnapshot_log_bytes = 4096\n",
    )
