"""The gateway answers 200 for media that it then discards as incompatible.

Usage: gateway_accepts_then_discards.py [--control]
Promises: EN-8 (parts that were spooled without a quorum are all published afterwards) and EN-13 (incompatible media gets 409).
Trigger: the origins lose their quorum, and the encoder restarts with fragments of 0.5 s instead of 0.333 s.
The gateway's cached definition already shows the mismatch.
Expected: each request gets an error status, or its fragments are in the rewind playlist after the outage.
--control restarts the encoder in the same way without the outage.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    first, second = (
        CmafEncoder(cluster, encode_track(6)),
        CmafEncoder(cluster, encode_track(6, width=336, frames_per_fragment=15)),
    )
    await first.upload_track()
    await wait_for_empty_spool(cluster)
    assert await fetch_stream_state(cluster), "the gateway did not create the stream"
    if not IS_CONTROL:
        cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await second.upload_track()
    cluster.set_links(cluster.origins, cluster.origins)
    await cluster.wait_until_ready(cluster.names)
    await wait_for_empty_spool(cluster)
    published, _ = await fetch_published_media(cluster)
    log_event(f"statuses before the restart={first.statuses}, after it={second.statuses}")
    if lost := first.list_lost_fragments(published) + second.list_lost_fragments(published):
        cluster.add_violation(
            "data loss", f"{len(lost)} fragments that got 200 were never published, from {lost[0]} to {lost[-1]}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, has_gateway=True)
