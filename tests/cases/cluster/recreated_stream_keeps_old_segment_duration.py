"""After the documented deletion, the gateway cuts the new stream by the deleted stream's segment duration.

Promise: docs/encoders.md ("to change the segment duration, delete the stream"; the duration comes from the first segment).
Trigger: ffmpeg publishes 2 s segments and stops. The stream is deleted, and ffmpeg starts with 6 s segments, which it uploads whole.
Expected: the new stream has 6 s segments, each of which starts with a key frame.
--control: the gateway is restarted after the deletion.
"""

import asyncio
import json

from gateway_support import *


async def run_scenario(cluster) -> None:
    await asyncio.to_thread(cluster.start_ffmpeg(size="160x90", options="-t 8").wait, 60)
    await cluster.wait_until_drained()
    assert (await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")).is_success
    if IS_CONTROL:
        cluster.restart_nodes(["gateway-1"])
    await asyncio.sleep(6)
    await asyncio.to_thread(
        cluster.start_ffmpeg(size="160x90", options="-t 30 -g 180 -seg_duration 6", is_streaming=False).wait, 60
    )
    await cluster.wait_until_drained()
    definition = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)
    summary, frame_count = summarize_frames(await read_track(cluster, "stream0"))
    log_event(
        f"segment_duration_us={definition['segment_duration_us']}; {summary}; counters: {await cluster.get_gateway_counters()}"
    )
    if definition["segment_duration_us"] != 6_000_000 or frame_count < 900:
        cluster.add_violation(
            "definition",
            f"segment_duration_us is {definition['segment_duration_us']}, and {frame_count} of 900 frames decode",
        )


if __name__ == "__main__":
    run_case(run_scenario)
