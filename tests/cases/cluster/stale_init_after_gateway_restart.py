"""The gateway joins an encoder's media to the initialization section of an earlier encoder run.

Usage: stale_init_after_gateway_restart.py [hang | full-disk] [--control]
Trigger: ffmpeg is restarted with another resolution, the gateway does not store the new section, and the gateway restarts.
  hang       The gateway is unresponsive (SIGSTOP) when ffmpeg starts, and is then killed and restarted.
  full-disk  The gateway's disk is full when ffmpeg starts. Space is freed, and the gateway later restarts by SIGTERM. Needs root.
Expected: the gateway refuses the new media or publishes it decodably. No segment has the EXT-X-MAP of the other run.
--control: the same restarts, but the gateway is healthy when the second ffmpeg starts.
"""

import asyncio
import sys

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import probe_frames, read_track
from support.runner import run_case

HAS_FULL_DISK = "full-disk" in sys.argv


async def run_scenario(cluster) -> None:
    encoder = cluster.start_ffmpeg(size="320x180")
    await asyncio.sleep(7)
    encoder.terminate()
    await asyncio.sleep(1)
    if not IS_CONTROL:
        cluster.fill_disk("gateway-1") if HAS_FULL_DISK else cluster.pause_node("gateway-1")
    encoder = cluster.start_ffmpeg(size="640x360")
    await asyncio.sleep(3)
    if HAS_FULL_DISK:
        cluster.free_disk("gateway-1")
        await asyncio.sleep(5)
        process = cluster.processes.pop("gateway-1")
        process.terminate()
        await asyncio.to_thread(process.wait, 70)
        log_event("stopped gateway-1")
    else:
        cluster.kill_node("gateway-1")
    cluster.start_node("gateway-1")
    await asyncio.sleep(12)
    assert encoder.poll() is None, "ffmpeg has exited"
    encoder.terminate()
    await asyncio.sleep(2)
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    segments = [segment for segment in await read_track(cluster, "stream0") if not segment.is_gap]
    assert segments, "the first run was not published"
    for segment in segments:
        frames, errors = probe_frames(segment)
        log_event(
            f"segment {segment.msn}: discontinuity={segment.discontinuity} widths={sorted({width for _, width in frames})} "
            f"decoder errors={len(errors.splitlines())}"
        )
        if errors or not frames:
            cluster.add_violation(
                "wrong init", f"segment {segment.msn} does not decode with its EXT-X-MAP: {errors[:100]!r}"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(small_disks_mib={"gateway-1": 16} if HAS_FULL_DISK else None))
