"""An SRT feed that changes its resolution is published under its first initialization section, and the manifests keep the old size.

Promise: each sample is published with its own section, and the gateway declares the resolution.
Trigger: a transport stream changes from 160x90 to 640x360 at a key frame, as when a broadcaster switches its source.
Expected: the frames of every segment have the width that its section declares.
--control: the resolution stays.
"""

import asyncio

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_text, get_declared_width, probe_frames, read_track
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    data = b""
    for index, size in enumerate(["160x90", "160x90" if IS_CONTROL else "640x360"]):
        options = f"-b:v 200k -muxrate 900k -output_ts_offset {8 * index}"
        await encode_source(cluster, "piece.ts", 8, size, options)
        data += (cluster.directory / "piece.ts").read_bytes()
    (cluster.directory / "feed.ts").write_bytes(data)
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    await bridge.relay_transport_stream("feed.ts", 16)
    await bridge.wait_for_log("has ended|has failed")
    await asyncio.sleep(2)
    await end_stream(cluster)
    log_event([line for line in (await fetch_text(cluster, "master.m3u8")).splitlines() if "RESOLUTION" in line])
    segments = [segment for segment in await read_track(cluster, "video") if not segment.is_gap]
    if len(segments) < 4:
        raise RuntimeError(f"only {len(segments)} video segments are published")
    for segment in segments:
        widths = {width for _, width in probe_frames(segment)[0]}
        if widths - {get_declared_width(segment)}:
            message = (
                f"segment {segment.msn} has frames of width {widths}, but its section {get_declared_width(segment)}"
            )
            cluster.add_violation("wrong section", message)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
