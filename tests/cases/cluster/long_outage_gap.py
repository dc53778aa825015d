"""A viewer that only follows 503 and Retry-After for longer than the live playlist lasts.

Usage: long_outage_gap.py {edge,quorum} [OUTAGE_S]
`edge` cuts the viewers' edge off from the shields. `quorum` cuts the origins off from each other, and the
publisher then catches up at four times real time. The next 200 should continue at the requested part.
"""

import asyncio
import sys

from audit_support import *


async def run_scenario(cluster) -> None:
    fault, outage_s = sys.argv[1], float((sys.argv[2:] or [40])[0])
    publisher = Publisher(cluster)
    await publisher.create_stream()
    await publisher.prefill_history(20)
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 6, retry_delay_s=1)
    rewind_viewers = start_viewers(publisher, ["edge-1"], 2, retry_delay_s=1, playlist_name="dvr.m3u8")
    await asyncio.sleep(3)
    groups = (["edge-1"], cluster.shields) if fault == "edge" else (cluster.origins, cluster.origins)
    cluster.set_links(*groups, LINK_SILENT)
    await asyncio.sleep(outage_s)
    msn, part = divmod(viewers[0].next_position, 6)
    cluster.set_links(*groups)
    healed_at = get_time()
    await asyncio.sleep(16)
    resumed_at = min(at_time for viewer in viewers for at_time, _ in viewer.deliveries if at_time > healed_at)
    log_event(f"first part {resumed_at - healed_at:.2f} s after the links returned")
    path = publisher.get_track_path("v0") + f"live.m3u8?_HLS_msn={msn}&_HLS_part={part}"
    response = await cluster.fetch_from_edge("edge-1", path)
    log_event(f"GET {path}: {response.status}, MEDIA-SEQUENCE:{parse_playlist(response.body.decode()).first_msn}")
    log_event(
        f"segment {msn}: {(await cluster.fetch_from_edge('edge-1', publisher.get_track_path('v0') + f's{msn}.m4s')).describe()}"
    )
    log_event(f"live.m3u8 {summarize_viewers(viewers, healed_at)}")
    log_event(f"dvr.m3u8 {summarize_viewers(rewind_viewers, healed_at)}")


if __name__ == "__main__":
    run_audit(run_scenario)
