"""A stream is deleted and created again while an edge or a shield is paused or cut off.

Usage: recreated_stream.py [TRIAL_COUNT] [CASE...]   where CASE is {ended,live}-{edge,shield}-{pause,partition}
The multivariant playlist and the DASH manifest must name the new epoch, or be refused with 503.
"""

import asyncio
import itertools
import sys

from audit_support import *

CASES = ["-".join(case) for case in itertools.product(("ended", "live"), ("edge", "shield"), ("pause", "partition"))]


async def run_trial(cluster, case: str) -> None:
    state, tier, fault = case.split("-")
    old = Publisher(cluster)
    await old.send_ingest("", "DELETE")
    await old.create_stream()
    await old.prefill_history(3)
    if state == "ended":
        await old.send_ingest("/end", "POST")
    await asyncio.sleep(0.3)
    await read_back_parts(old, "edge-1")
    node = f"{tier}-1"
    upstreams = cluster.shields if tier == "edge" else cluster.origins + cluster.shields
    cluster.pause_node(node) if fault == "pause" else cluster.set_links([node], upstreams, LINK_SILENT)
    await old.send_ingest("", "DELETE")
    new = Publisher(cluster)
    await new.create_stream()
    await new.prefill_history(2)
    new.start()
    await asyncio.sleep(3)
    paths = [f"/live/final/{name}" for name in ("master.m3u8", "dvr.m3u8", "manifest.mpd")]
    requests = asyncio.gather(*(cluster.fetch_from_edge("edge-1", path) for path in paths))
    await asyncio.sleep(0.1)
    if fault == "pause":
        cluster.resume_node(node)
    stale_paths = []
    for path, response in zip(paths, await requests):
        cluster.counts["documents"] += 1
        if response.status != 200:
            check_refusal(cluster, "edge-1", path, response)
        elif new.epoch.encode() not in response.body:
            stale_paths.append(path)
    if stale_paths:
        playlist = await cluster.fetch_from_edge("edge-1", old.get_track_path("v0") + "live.m3u8")
        media = await cluster.fetch_from_edge("edge-1", old.get_track_path("v0") + "s0.m4s")
        cluster.add_violation(
            f"deleted stream served, {case}",
            f"{stale_paths} got 200 with the deleted epoch {old.epoch} after 3 s; "
            f"live.m3u8 {playlist.status} ENDLIST={b'ENDLIST' in playlist.body}; s0.m4s {media.describe()}",
        )
    cluster.set_links([node], upstreams)
    viewers = start_viewers(new, cluster.edges, 2, roam_probability=0.5)
    await new.stop()
    for viewer in viewers:
        viewer.stop()
    await read_back_parts(new, "edge-1")
    cluster.counts[case] += 1


async def run_scenario(cluster) -> None:
    for _ in range(int((sys.argv[1:] or [1])[0])):
        for case in sys.argv[2:] or CASES:
            await run_trial(cluster, case)


if __name__ == "__main__":
    run_audit(run_scenario)
