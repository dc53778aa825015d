"""GStreamer's playbin plays a live manifest.mpd, as it does at a62ee36.

Trigger: `gst-launch-1.0 playbin` opens manifest.mpd of the documented ffmpeg command. `--control` opens master.m3u8.
Expected: at least 150 frames within 20 s.
The bug: it reloads the manifest for ever and shows no frame.
"""

import asyncio
import subprocess

from support.browser import get_edge_url, start_encoder, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case

FRAME_BYTES = 40
VIDEO_SINK = "videoconvert ! videoscale ! video/x-raw,format=GRAY8,width=20,height=2 ! fdsink sync=true"


async def run_scenario(cluster) -> None:
    start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 6)
    url = f"{get_edge_url(cluster, 'edge-1', False)}/live/final/{'master.m3u8' if IS_CONTROL else 'manifest.mpd'}"
    arguments = ["-q", "playbin", f"uri={url}", "audio-sink=fakesink sync=true", f"video-sink={VIDEO_SINK}"]
    player = await asyncio.create_subprocess_exec("timeout", "20", "gst-launch-1.0", *arguments, stdout=subprocess.PIPE)
    frame_count = len((await player.communicate())[0]) // FRAME_BYTES
    log_event(f"frame_count={frame_count}")
    if frame_count < 150:
        cluster.add_violation("playback", f"frame_count={frame_count} after 20 s of {url}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, gateway_count=1))
