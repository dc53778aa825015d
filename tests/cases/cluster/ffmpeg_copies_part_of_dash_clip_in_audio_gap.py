"""ffmpeg saves only the end of a finished DASH clip that starts in an outage of the audio, and exits with 0.

Promise: ffmpeg copies a finished clip in either format without options.
Trigger: the only audio track has gaps in segments 2 to 7, and the clip has segments 3 to 9.
Expected: ffmpeg saves all 420 frames, or it fails. With --control, the audio has no gaps.
The script needs ffmpeg and ffprobe.
"""

import time

from ffmpeg_copies_part_of_dash_clip import SEGMENT_COUNT, copy_clip, encode_hls_segments
from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, get_option, log_event
from support.ffmpeg import run_ffmpeg
from support.runner import run_case
from support.writers import SegmentWriter, format_date

GAP_MSNS = range(0) if IS_CONTROL else range(get_option("first_gap", 2), get_option("end_gap", 8))
FRAME_COUNT = 420


async def run_scenario(cluster) -> None:
    video_init, video_segments = await encode_hls_segments(cluster)
    await run_ffmpeg(
        cluster,
        f"-f lavfi -i sine=r=64000 -t {2 * SEGMENT_COUNT} -c:a aac -f hls -hls_segment_type fmp4 -hls_time 2 "
        "-hls_list_size 0 -hls_fmp4_init_filename audio.mp4 -hls_segment_filename %03d.m4a audio.m3u8",
    )
    writer = await SegmentWriter(cluster, "final", ["v0", "a0"], part_target_s=2).create_stream()
    await writer.send_checked("PUT", "/tracks/v0/init", video_init)
    await writer.send_checked("PUT", "/tracks/a0/init", (cluster.directory / "audio.mp4").read_bytes())
    first_date_s = int(time.time()) - 2 * SEGMENT_COUNT
    for msn in range(SEGMENT_COUNT):
        query = f"&decode_time_us={2_000_000 * msn}" + f"&date={format_date(first_date_s)}" * (msn == 0)
        await writer.put_part("v0", msn, 0, 1, video_segments[msn], query)
        if msn in GAP_MSNS:
            await writer.send_checked("POST", f"/tracks/a0/gaps?next_msn={msn + 1}")
        else:
            await writer.put_part("a0", msn, 0, 1, (cluster.directory / f"{msn:03}.m4a").read_bytes(), query)
    for name in ("master.m3u8", "manifest.mpd"):
        url = f"http://{HOST}:{cluster.ports['edge-1'] + 1}/live/final/{name}"
        url += f"?start={first_date_s + 7}&end={first_date_s + 19}"
        status, frame_count = copy_clip(url, cluster.directory / f"{name}.mp4")
        log_event(f"{name}: exit status {status}, {frame_count} of {FRAME_COUNT} frames")
        if status == 0 and frame_count != FRAME_COUNT:
            cluster.add_violation("incomplete copy", f"ffmpeg saved {frame_count} of {FRAME_COUNT} frames from {name}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
