"""The archive of a stream whose target duration has risen cannot be played with HLS.

Promise: the archive is static HLS and DASH with relative URLs, and plays at any time.
Trigger: ffmpeg sends 2 s segments to a gateway, and is restarted with 4 s segments, which raises the target duration.
`livetier archive --no-follow` runs afterwards. `--control` restarts ffmpeg with 2 s segments.
Expected: if the command exits with 0, every file that master.m3u8 and manifest.mpd name exists.
"""

import asyncio

from support.archives import list_missing_files
from support.cluster import run_command
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case


async def run_scenario(cluster) -> None:
    encoder = cluster.start_ffmpeg(stream="final/run=first")
    await asyncio.sleep(7)
    encoder.terminate()
    await asyncio.to_thread(encoder.wait)
    cluster.start_ffmpeg(stream="final/run=second", options="" if IS_CONTROL else "-g 120 -seg_duration 4")
    await asyncio.sleep(19)
    root = cluster.directory / "archive"
    status, output = await run_command(cluster, "archive", "final", "--output", root, "--no-follow")
    log_event(f"archive: status={status} {output}")
    if status != 0:
        raise RuntimeError("the archive command failed")
    log_event(f"playlists: {sorted(str(path.relative_to(root)) for path in root.rglob('*.m3u8'))}")
    if missing := list_missing_files(root):
        cluster.add_violation("missing", f"the manifests name {len(missing)} files that do not exist: {missing[:4]}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
