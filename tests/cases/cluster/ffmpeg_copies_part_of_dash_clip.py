"""ffmpeg saves only one period of a finished DASH clip, and exits with 0 without a warning.

Promise: ffmpeg copies a finished clip in either format without options.
Trigger: the encoder has restarted inside the clip's range, so that its manifest has two periods.
Expected: ffmpeg saves all 480 frames, as it does from `master.m3u8`, or it fails.
With --control, the encoder has not restarted. The script needs ffmpeg and ffprobe.
"""

import subprocess
import time
from pathlib import Path

from support.cluster import Cluster
from support.environment import HOST, IS_CONTROL, log_event
from support.ffmpeg import VIDEO_SOURCE, run_ffmpeg
from support.runner import run_case
from support.writers import SegmentWriter, format_date

SEGMENT_COUNT = 12
RESTART_MSN = 6


async def encode_hls_segments(cluster) -> tuple[bytes, list[bytes]]:
    """Returns the initialization section and the segments of H.264 video with 30 frames a second."""
    await run_ffmpeg(
        cluster,
        f"{VIDEO_SOURCE} -t {2 * SEGMENT_COUNT} -c:v libx264 -threads 1 -preset ultrafast -g 60 -sc_threshold 0 -b:v 200k "
        "-maxrate 200k -bufsize 50k -x264-params nal-hrd=cbr -f hls -hls_segment_type fmp4 -hls_time 2 -hls_list_size 0 "
        "-hls_segment_filename %03d.m4s index.m3u8",
    )
    segments = [path.read_bytes() for path in sorted(cluster.directory.glob("*.m4s"))]
    return (cluster.directory / "init.mp4").read_bytes(), segments


def copy_clip(url: str, output_path: Path) -> tuple[int, int]:
    """Runs the documented ffmpeg command. Returns its exit status and the number of video frames that it has saved."""
    command = ["ffmpeg", "-y", "-loglevel", "error", "-i", url, "-c", "copy", output_path]
    status = subprocess.run(command, stdin=subprocess.DEVNULL, timeout=60, check=False).returncode
    probe = "ffprobe -v quiet -select_streams v:0 -count_packets -show_entries stream=nb_read_packets -of csv=p=0"
    return status, int(
        subprocess.run([*probe.split(), output_path], capture_output=True, check=False).stdout.strip() or 0
    )


async def run_scenario(cluster) -> None:
    init, segments = await encode_hls_segments(cluster)
    writer = SegmentWriter(cluster, "final", ["v0"], part_target_s=2)
    await writer.create_stream()
    await writer.send_checked("PUT", "/tracks/v0/init", init)
    first_date_s = int(time.time()) - 2 * SEGMENT_COUNT
    for msn in range(SEGMENT_COUNT):
        index = msn if IS_CONTROL else msn % RESTART_MSN
        if index == 0 and msn:
            await writer.send_checked("POST", "/discontinuity")
        query = f"&decode_time_us={2_000_000 * index}" + f"&date={format_date(first_date_s + 2 * msn)}" * (index == 0)
        await writer.put_part("v0", msn, 0, 1, segments[index], query)
    for name in ("master.m3u8", "manifest.mpd"):
        url = f"http://{HOST}:{cluster.ports['edge-1'] + 1}/live/final/{name}"
        url += f"?start={first_date_s + 5}&end={first_date_s + 19}"
        status, frame_count = copy_clip(url, cluster.directory / f"{name}.mp4")
        log_event(f"{name}: exit status {status}, {frame_count} of 480 frames")
        assert name == "manifest.mpd" or frame_count == 480, "the HLS clip is incomplete"
        if status == 0 and frame_count != 480:
            cluster.add_violation("incomplete copy", f"ffmpeg saved {frame_count} of 480 frames from {name}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
