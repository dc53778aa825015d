"""P2a: GStreamer's playbin crosses an encoder restart in a live manifest.mpd.

Trigger: the documented ffmpeg command restarts. `--control` does not restart it.
Expected: frame numbers never fall, and at least 150 frames of the last run are shown.
The bug: the new run's first segments are shown twice.
"""

import asyncio
import itertools
import subprocess

from gstreamer_plays_no_live_dash import FRAME_BYTES, VIDEO_SINK
from support.browser import get_edge_url, start_encoder, wait_for_segment
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case

FIRST_FRAME_NUMBER = 0 if IS_CONTROL else 100_000


async def run_scenario(cluster) -> None:
    encoder = start_encoder(cluster, heights=(90,))
    await wait_for_segment(cluster, 6)
    url = f"{get_edge_url(cluster, 'edge-1', False)}/live/final/manifest.mpd"
    video_sink = VIDEO_SINK.replace("videoscale", "videoscale method=nearest-neighbour add-borders=false")
    arguments = ["-q", "playbin", f"uri={url}", "audio-sink=fakesink sync=true", f"video-sink={video_sink}"]
    player = await asyncio.create_subprocess_exec("timeout", "35", "gst-launch-1.0", *arguments, stdout=subprocess.PIPE)
    output_task = asyncio.create_task(player.communicate())
    await asyncio.sleep(9)
    if not IS_CONTROL:
        encoder.terminate()
        await asyncio.sleep(0.3)
        start_encoder(cluster, first_frame_number=FIRST_FRAME_NUMBER, heights=(90,))
    pixels = (await output_task)[0]
    numbers = [
        sum((pixels[offset + bit] > 127) << bit for bit in range(20))
        for offset in range(0, len(pixels) - FRAME_BYTES + 1, FRAME_BYTES)
    ]
    steps = [(earlier, later) for earlier, later in itertools.pairwise(numbers) if not 0 <= later - earlier <= 10]
    log_event(f"frame_count={len(numbers)}, last={numbers[-1:]}, steps={steps[:10]}")
    if (
        any(later < earlier for earlier, later in steps)
        or sum(number >= FIRST_FRAME_NUMBER for number in numbers) < 150
    ):
        cluster.add_violation("continuity", f"frame_count={len(numbers)}, steps={steps[:10]}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, gateway_count=1))
