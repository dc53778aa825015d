"""A clip with a future `end` gets `EXT-X-ENDLIST` before that time if the program dates are corrected meanwhile.

Promise: a future `end` stops with the segment that reaches it, with a tolerance of 0.1 s. docs/start-over.md says that
the time is compared with the stream's `EXT-X-PROGRAM-DATE-TIME`.
Trigger: no fault. A viewer opens `master.m3u8?start=S&end=E` with E in the future. Before E, the encoder restarts, and
states a date 9 s before the end of its earlier media, as after a correction of its clock.
Expected: the viewer's playlist ends with the segment that contains E, as does that of the same URL when opened later.
With --control, the restarted encoder's date is 1 s after the end of its earlier media.
"""

import time

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import SegmentWriter, fetch_media_playlist, find_variant_path

DATE_STEP_S = 1 if IS_CONTROL else -9


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", ["v0"])
    await writer.create_stream()
    first_date_s = int(time.time()) - 20
    await writer.put_dated_segments("v0", range(10), first_date_s)
    end_s = first_date_s + 60.5
    url = f"/live/final/master.m3u8?start={first_date_s + 1}&end={end_s}"
    scheduled_path = await find_variant_path(cluster, url)
    await writer.send_checked("POST", "/discontinuity")
    await writer.put_dated_segments("v0", range(10, 50), first_date_s + 20 + DATE_STEP_S)
    later_path = await find_variant_path(cluster, url)
    for label, path in (("opened before the end", scheduled_path), ("opened after the end", later_path)):
        playlist = await fetch_media_playlist(cluster, path)
        assert playlist.ended, f"{path} has no EXT-X-ENDLIST"
        last = playlist.segments[-1]
        missing_s = end_s - last.date - last.duration_s
        log_event(f"{label}: {path.rpartition('/')[2]} ends with segment {last.msn}, {missing_s:.1f} s before `end`")
        if missing_s > 0.1:
            cluster.add_violation("early end", f"{path} has EXT-X-ENDLIST {missing_s:.1f} s before end={end_s}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
