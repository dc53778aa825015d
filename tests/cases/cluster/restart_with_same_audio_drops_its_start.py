"""After a 2 s run, a restart with the same audio (silence, a tone) and other video loses its first audio segment.

Promise: an encoder restart costs one discontinuity (a variant of G18 and G24).
Trigger: ffmpeg exits after 2 s, and is started again after pause_s=1.
Expected: audio and video have the same duration.
--control: the second run's audio differs too.
"""

import asyncio

from encoder_support import count_published_samples, find_box, iterate_boxes, start_dash_encoder, wait_for_exit
from gateway_support import IS_CONTROL, GatewayCluster, read_track, run_case
from spoolleads_support import get_option


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, get_option("first_duration_s", 2.0)))
    await asyncio.sleep(get_option("pause_s", 1))
    await wait_for_exit(start_dash_encoder(cluster, 20, "-vf hflip" + " -af volume=0.5" * IS_CONTROL))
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
    if abs(durations_s[0] - durations_s[1]) > 1 or abs(end_times_s[0] - end_times_s[1]) > 0.2:
        cluster.add_violation(
            "audio", f"video and audio have {durations_s=} and {end_times_s=}: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario)
