"""A transient read error makes the gateway discard spooled media that it has answered with 200.

Usage: gateway_spool_read_error.py [--control]
Promise: EN-8. Parts that were spooled without a quorum are all published afterwards.
Trigger: the origins lose their quorum for 20 s while an encoder uploads. While the gateway publishes the backlog, it
cannot open files for 1 s (RLIMIT_NOFILE is lowered and restored, so open() returns EMFILE). No file is damaged.
Expected: every fragment of a request that got 200 is in the rewind playlist afterwards.
--control leaves the limit unchanged.
"""

import resource

from suspects_support import *


async def run_scenario(cluster) -> None:
    encoder = CmafEncoder(cluster, encode_track(26))
    upload = asyncio.create_task(encoder.upload_track())
    await asyncio.sleep(6)
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await upload
    await asyncio.sleep(0.5)
    acknowledged_count = (await cluster.get_metrics("gateway-1"))["gateway_acknowledged_parts_total"]
    cluster.set_links(cluster.origins, cluster.origins)

    async def is_publishing_backlog() -> bool:
        return (await cluster.get_metrics("gateway-1"))["gateway_acknowledged_parts_total"] > acknowledged_count

    assert await wait_until(is_publishing_backlog, 20), (
        "the gateway published no part within 20 s of the end of the outage"
    )
    if not IS_CONTROL:
        pid = cluster.processes["gateway-1"].pid
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        await asyncio.sleep(1)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    await wait_for_empty_spool(cluster)
    published, playlist = await fetch_published_media(cluster)
    lost = encoder.list_lost_fragments(published)
    log_event(
        f"statuses={dict(collections.Counter(encoder.statuses.values()))} discontinuities={max(playlist.discontinuities.values())} "
        f"discarded_parts={(await cluster.get_metrics('gateway-1'))['gateway_discarded_parts_total']}"
    )
    assert 200 in encoder.statuses.values(), "no upload got 200"
    if lost:
        cluster.add_violation(
            "data loss", f"{len(lost)} fragments that got 200 were never published, from {lost[0]} to {lost[-1]}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, has_gateway=True)
