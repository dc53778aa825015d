"""When the timestamps of an RTMP connection start again, the bridge gives each later frame one tick, until they pass the old maximum.

The stream stands still for as long as the connection had lasted, and that media is published as an instant.
Promise: the bridge publishes RTMP input, and unusable input disconnects the sender and is logged.
Trigger: a relay keeps its connection while its source restarts, so the timestamps fall from 12 s to 0.
Expected: no segment has over 3 s of frames, and the 24 s are published. Disconnecting the sender with an error is right too.
--control: the timestamps continue.
"""

import asyncio
import subprocess

from support.bridge import Bridge
from support.environment import IS_CONTROL, get_time, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_segment_samples, describe_segments, end_stream, read_track
from support.runner import run_case

DURATION_MS = 12_000
FILE_HEADER_BYTES, VIDEO_TAG, SCRIPT_TAG = 13, 9, 18


def list_tags(data: bytes) -> list[tuple[int, bytes]]:
    """Returns the timestamp in milliseconds and the bytes of each media tag, without H.264's end of sequence."""
    tags, offset = [], FILE_HEADER_BYTES
    while offset < len(data):
        tag = data[offset : offset + 15 + int.from_bytes(data[offset + 1 : offset + 4], "big")]
        if tag[0] != SCRIPT_TAG and (tag[0], tag[12]) != (VIDEO_TAG, 2):
            tags.append((int.from_bytes(tag[4:7], "big"), tag))
        offset += len(tag)
    return tags


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "source.flv", DURATION_MS // 1000)
    data = (cluster.directory / "source.flv").read_bytes()
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    command = (
        f"ffmpeg -v error -f data -probesize 32 -i pipe:0 -map 0 -c copy -flush_packets 1 -f data {bridge.url}/live/key"
    )
    relay = subprocess.Popen(command.split(), stdin=subprocess.PIPE, bufsize=0)
    cluster.helper_processes.append(relay)
    start_time = get_time()
    relay.stdin.write(data[:FILE_HEADER_BYTES])
    for offset_ms in (0, DURATION_MS + 40):
        for time_ms, tag in list_tags(data):
            await asyncio.sleep(start_time + (offset_ms + time_ms) / 1000 - get_time())
            try:
                relay.stdin.write(tag[:4] + (time_ms + offset_ms * IS_CONTROL).to_bytes(3, "big") + tag[7:])
            except BrokenPipeError:
                if offset_ms and not IS_CONTROL and "ERROR" in bridge.read_log():
                    return
                raise
    relay.stdin.close()
    await asyncio.to_thread(relay.wait)
    await bridge.wait_for_log("has ended|has failed")
    await asyncio.sleep(2)
    await end_stream(cluster)
    segments = await read_track(cluster, "video")
    log_event(f"video: {describe_segments(segments)}")
    counts = [count_segment_samples(segment) for segment in segments if not segment.is_gap]
    if max(counts) > 90 or sum(counts) < 660:
        cluster.add_violation("collapsed media", f"the segments have {counts} frames")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
