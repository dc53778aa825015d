"""The DASH manifest names segments that get 404, because it does not describe a declared gap.

Usage: dash_names_declared_gap.py [--control]
Promises: P3a (a named file is fetchable) and P2d (a valid request never gets 404). P2a excuses only a gap that the document declares.
Trigger: one of two tracks is silent for 10 s, so the origins pad it with gaps, and then it rejoins.
Expected: each segment that the manifest addresses is fetchable, or the manifest excludes it with a SegmentTimeline or a period.
--control publishes both tracks without interruption.
"""

from xml.etree import ElementTree

from suspects_support import *

NAMESPACE = "{urn:mpeg:dash:schema:mpd:2011}"


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=2)
    await publisher.create_stream()
    await publisher.prefill_history(3)
    for _ in range(30):
        await asyncio.gather(
            *map(publisher.publish_part, publisher.tracks[: 2 if IS_CONTROL else 1]), asyncio.sleep(PART_DURATION_S)
        )
    publisher.live_positions["v1"] = publisher.live_positions["v0"]
    await publisher.prefill_history(2)
    await asyncio.sleep(0.5)
    response = await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
    assert response.is_success, f"manifest.mpd: {response.describe()}"
    periods = ElementTree.fromstring(response.body).findall(NAMESPACE + "Period")
    if len(periods) > 1 or b"SegmentTimeline" in response.body or b"FailoverContent" in response.body:
        return log_event("the manifest describes the interruption")
    first_number = min(int(template.get("startNumber")) for template in periods[0].iter(NAMESPACE + "SegmentTemplate"))
    for msn in range(first_number, 10):
        response = await cluster.fetch_from_edge("edge-1", f"{publisher.get_track_path('v1')}s{msn}.m4s")
        cluster.counts["segments"] += 1
        if response.status == 404:
            cluster.add_violation("status", f"the single period addresses v1/s{msn}.m4s: {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
