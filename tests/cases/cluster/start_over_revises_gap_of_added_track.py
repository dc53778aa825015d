"""The start-over playlist of an added track lists a segment as a gap, and later as another track's media.

Promise: a number has the same URI in every playlist, no entry precedes its media, and a delta merges with its base.
Trigger: the audio leads the video by 3.3 s. A rendition is added, and begins with the audio's next segment.
Expected: no entry of its start-over playlist changes, and no substitute is named before it is complete.
--control: the first rendition is level with the audio. With kind=audio the kinds are exchanged.
"""

import asyncio
import json

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.ingest import describe_track
from support.runner import run_case
from support.writers import LiveWriter, fetch_media_playlist

ADDED, SUBSTITUTE, LEADING = ("a1", "a0", "v0") if get_option("kind", "video") == "audio" else ("v1", "v0", "a0")


async def run_scenario(cluster) -> None:
    writer = await LiveWriter(cluster, "final", dict.fromkeys(["v0", "a0"], 500)).create_stream()
    await writer.send_parts(60)
    await writer.send_parts(12 if IS_CONTROL else 2, [SUBSTITUTE])
    await writer.send_parts(12, [LEADING])
    await writer.send_checked("PUT", f"/tracks/{ADDED}", json.dumps(describe_track(ADDED)).encode())
    await writer.send_checked("PUT", f"/tracks/{ADDED}/init", b"section")
    writer.part_bytes[ADDED], writer.next_indices[ADDED] = 500, 72
    await writer.send_parts(2, [ADDED])
    multivariant = await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8?start=0")
    require_condition(f"{ADDED}/clip-0.m3u8" in multivariant.body.decode(), "the start-over lacks the added track")
    path = writer.get_track_path(ADDED) + "clip-0.m3u8"
    before = await fetch_media_playlist(cluster, path)
    complete_msns = {segment.msn for segment in (await writer.fetch_playlist(SUBSTITUTE)).segments if segment.path}
    for segment in before.segments:
        if f"{SUBSTITUTE}/" in segment.path and segment.msn not in complete_msns:
            cluster.add_violation("incomplete", f"{segment.path} is named while it is open")
    await writer.send_live_parts(12, [SUBSTITUTE, LEADING, ADDED])
    await asyncio.sleep(0.3)
    for old, new in zip(before.segments, (await fetch_media_playlist(cluster, path)).segments):
        if old.path and (old.path, old.gap, old.init_path) != (new.path, new.gap, new.init_path):
            cluster.add_violation(
                "revised", f"segment {old.msn}: {old.path} gap={old.gap}, then {new.path} gap={new.gap}"
            )
    log_event(f"compared {len(before.segments)} segments")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
