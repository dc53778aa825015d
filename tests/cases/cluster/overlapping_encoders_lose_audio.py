"""Replacing an encoder by starting the new one first loses the new one's audio, or its lip sync.

Promise: a second encoder is refused until the first stops, and is then published.
Trigger: the second ffmpeg starts 5 s before the first exits. Both encode the same audio; options="-af volume=0.5" changes it.
Expected: audio and video lack under 3 s against each other, and end within 0.2 s.
--control: the second ffmpeg starts after the first has exited.
"""

import asyncio

from encoder_support import count_published_samples, find_box, iterate_boxes, start_dash_encoder, wait_for_exit
from gateway_support import IS_CONTROL, GatewayCluster, read_track, run_case
from spoolleads_support import get_option


async def run_scenario(cluster: GatewayCluster) -> None:
    first = start_dash_encoder(cluster, 12)
    await (wait_for_exit(first) if IS_CONTROL else asyncio.sleep(7))
    await wait_for_exit(start_dash_encoder(cluster, 30, "-s 128x64 " + get_option("options", "")))
    await cluster.wait_until_drained()
    durations_s, end_times_s = [], []
    for track, timescale, sample_ticks in (("stream0", 15360, 512), ("stream1", 48000, 1024)):
        durations_s.append(await count_published_samples(cluster, track) * sample_ticks / timescale)
        body = b"".join(segment.body for segment in await read_track(cluster, track))
        fragment = [content for kind, content in iterate_boxes(body) if kind == "moof"][-1]
        sample_count = int.from_bytes(find_box(fragment, "traf/trun")[4:8], "big")
        end_times_s.append(
            (int.from_bytes(find_box(fragment, "traf/tfdt")[4:], "big") + sample_count * sample_ticks) / timescale
        )
    if abs(durations_s[0] - durations_s[1]) > 3 or abs(end_times_s[0] - end_times_s[1]) > 0.2:
        cluster.add_violation(
            "audio", f"video and audio have {durations_s=} and {end_times_s=}: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario)
