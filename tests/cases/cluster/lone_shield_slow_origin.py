"""With one shield, a slow link to one origin delays live parts by over 1 s, although two other origins hold them.

Usage: lone_shield_slow_origin.py [SHIELD_COUNT] [--control]
Promises: P3b (while any path exists, a waiting viewer trails by at most 3 parts, with no grace for failure detection) and D3 (each
part arrives within 1 s of its acknowledgement).
Trigger: the cluster has one shield. Each connection from one origin to it carries 30 kB/s for 5 s. Each origin is slow in turn.
Expected: no part reaches a viewer more than 1.05 s after its acknowledgement, and no request is refused.
--control leaves the links unlimited.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    proxies = await start_with_proxies(
        cluster, [(shield, origin) for shield in cluster.shields for origin in cluster.origins]
    )
    publisher = Publisher(cluster, track_count=1, part_bytes=100_000)
    await publisher.create_stream()
    await publisher.prefill_history(2)
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 2)
    await asyncio.sleep(3)
    for index, origin in enumerate(cluster.origins):
        started_at = get_time()
        for proxy in proxies[index::3]:
            proxy.download_bytes_per_s = None if IS_CONTROL else 30_000
        await asyncio.sleep(5)
        for proxy in proxies:
            proxy.download_bytes_per_s = None
        await asyncio.sleep(3)
        summary = summarize_viewers(viewers, started_at)
        log_event(f"{origin}: {summary}")
        if summary["max_delay_s"] > 1.05 or summary["failures"]:
            cluster.add_violation(
                "late",
                f"{origin} is slow: {summary['over_1_s']} deliveries took over 1 s, at most {summary['max_delay_s']} s",
            )
    for viewer in viewers:
        viewer.stop()


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=int((ARGUMENTS + ["1"])[0]), edge_count=1)
