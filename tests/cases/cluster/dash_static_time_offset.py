"""The static MPD of an ended stream maps its segments to the wrong media time once the window has moved.

Promise: PB-20 (the MPD spans the window and is static after the end), IN-3 (an ended stream stays playable).
Trigger: the encoder's decode times start at 0, and it omits the optional `decode_time_us`. The stream is longer
than its window, and then ends.
Expected: segment N has the media time N * 2 s in the static MPD, as it has in the dynamic one.
With --control, the stream is shorter than its window.
Corrected: the script read SegmentTemplate@duration, which an MPD with a SegmentTimeline lacks. It now accepts both forms.
"""

from audit_support import *
from delivery_support import *
from irregular_encoders import MPD_NAMESPACE, ElementTree, compute_segment_time

SEGMENT_COUNT = 30


async def fetch_media_time_s(writer: StreamWriter, msn: int) -> float:
    await fetch_media_playlist(writer, "edge-1", "v0")
    response = await writer.cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")
    assert response.is_success, response.describe()
    templates = ElementTree.fromstring(response.body).findall(".//SegmentTemplate", MPD_NAMESPACE)
    template = [item for item in templates if int(item.get("startNumber")) <= msn][-1]
    offset_s = int(template.get("presentationTimeOffset")) / int(template.get("timescale"))
    first_time_s = compute_segment_time(template, int(template.get("startNumber")))[0]
    expected_offset_s = first_time_s if b'type="static"' in response.body else 0
    if offset_s != expected_offset_s:
        writer.cluster.add_violation(
            "media time", f"presentationTimeOffset is {offset_s} s instead of {expected_offset_s} s"
        )
    return compute_segment_time(template, msn)[0]


async def run_scenario(cluster) -> None:
    writer = StreamWriter(cluster, "final", ["v0"], window_s=120 if IS_CONTROL else 20)
    await writer.create_stream()
    await writer.put_segments(["v0"], range(SEGMENT_COUNT))
    msn = SEGMENT_COUNT - 1
    dynamic_time_s = await fetch_media_time_s(writer, msn)
    await writer.send_checked("/end", "POST")
    static_time_s = await fetch_media_time_s(writer, msn)
    if {dynamic_time_s, static_time_s} != {2.0 * msn}:
        cluster.add_violation(
            "media time",
            f"s{msn}.m4s has the media time {dynamic_time_s} s in the dynamic MPD, and {static_time_s} s in the static one",
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
