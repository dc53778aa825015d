"""A dead audio track keeps its gaps, although another audio track with the same `codecs` is running.

Promise: from its third gap on, a dead audio track's playlist names a running substitute with the same `codecs`. Gaps in
the audio freeze browsers for as long as they last.
Trigger: one of two audio tracks stops. The encoder uploads whole segments of 2 s, and the running audio track's segment
arrives 1.2 s after the video's.
Expected: from its third gap on, the dead track's playlist names the other track's segments.
With --control, the audio arrives before the video.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.runner import run_case
from support.writers import SegmentWriter

SEGMENT_COUNT = 14
FIRST_GAP_MSN = 2
AUDIO_DELAY_S = 1.2


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", ["v0", "a0", "a1"], part_target_s=2)
    await writer.create_stream()
    started_at = get_time()
    for msn in range(SEGMENT_COUNT):
        audio_tracks = ["a0", "a1"] if msn < FIRST_GAP_MSN else ["a0"]
        groups = (audio_tracks, ["v0"]) if IS_CONTROL else (["v0"], audio_tracks)
        for delay_s, tracks in zip((0, AUDIO_DELAY_S), groups):
            await asyncio.sleep(started_at + 2 * msn + delay_s - get_time())
            for track in tracks:
                await writer.put_part(track, msn, 0, 1)
    await asyncio.sleep(1.5)
    segments = (await writer.fetch_playlist("a1")).segments
    assert len(segments) >= SEGMENT_COUNT - 2, f"a1 has only the segments {[entry.msn for entry in segments]}"
    running = (await writer.fetch_playlist("a0")).segments
    assert not any(entry.gap for entry in running), "a0 has a gap"
    gaps = [entry.msn for entry in segments if entry.gap and entry.msn >= FIRST_GAP_MSN + 2]
    log_event(f"gaps of a1 after its second: {gaps}")
    if gaps:
        cluster.add_violation("no substitute", f"segments {gaps} of a1 are gaps, although a0 has media for all")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
