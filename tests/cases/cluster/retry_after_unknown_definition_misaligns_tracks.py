"""An encoder that follows `Retry-After` of 503 `unknown_definition` gets a segment published twice, and its tracks misaligned.

Promise: EN-7 (repeated segments are published once), EN-8.
Trigger: the origins have no quorum for the encoder's first 16 s. After each 503, the encoder waits 1 s, and repeats the track's
initialization section and the segment.
Expected: each segment is published once, with the same sequence number in both tracks.
--control: the encoder repeats only the segment.
"""

import asyncio

from gateway_support import *


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster)
    for origin in cluster.origins[1:]:
        cluster.pause_node(origin)
        asyncio.get_running_loop().call_later(16, cluster.resume_node, origin)
    await encoder.send_inits()
    start_time = get_time()

    async def send_track(track: str) -> None:
        for segment in range(14):
            await asyncio.sleep(start_time + SEGMENT_DURATION_S * (segment + 1) - get_time())
            while await encoder.send_segment(track, segment, is_paced=False) == 503:
                log_event(f"503 for track={track} segment={segment}")
                await asyncio.sleep(1)
                if not IS_CONTROL:
                    await encoder.send_inits([track])

    await asyncio.gather(*map(send_track, encoder.tracks))
    await cluster.wait_until_drained()
    final_msns = {}
    for track in encoder.tracks:
        if repeated := list_repeated_segments(await read_tags(cluster, track)):
            cluster.add_violation("repeated", f"track {track}: segments {repeated} are published more than once")
        final_msns[track] = [item.msn for item in await read_track(cluster, track) if ("a", 13, 0) in item.list_tags()]
    if final_msns["video"] != final_msns["audio"]:
        cluster.add_violation("misaligned", f"segment 13 has the sequence numbers {final_msns}")


if __name__ == "__main__":
    run_case(run_scenario)
