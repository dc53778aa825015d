"""A network stall at the start of a restarted run discards confirmed segments that the previous run also had.

Trigger: an encoder sends 8 s and stops. 6 s later it restarts on the same content, as with a slate or a test tone. Its
link stalls for the first 2.5 s, and the last fragment of its first request arrives another 0.6 s later.
Expected: a discontinuity, and then all 6 segments of the second run.
`--control` omits the delay of 0.6 s.
"""

import asyncio

from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, list_lost_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

STALL_S = 2.5
FIRST_COUNT, SECOND_COUNT = 4, 6


async def send_delayed_segment(encoder: ScriptedEncoder, track: str, index: int, start_time: float) -> None:
    await asyncio.sleep(max(start_time + 2 * index - get_time(), 0.01 * index))
    delay_s = 0.6 if index == 0 and not IS_CONTROL else 0
    await encoder.send_segment(track, index, start_time=start_time + 2 * index, last_fragment_delay_s=delay_s)


async def run_scenario(cluster: GatewayCluster) -> None:
    first = ScriptedEncoder(cluster)
    await first.send_inits()
    await first.send_segments(range(FIRST_COUNT))
    await asyncio.sleep(6)
    second, start_time = ScriptedEncoder(cluster), get_time()
    await asyncio.sleep(STALL_S)
    await second.send_inits()
    await asyncio.gather(
        *(
            send_delayed_segment(second, track, index, start_time)
            for track in second.tracks
            for index in range(SECOND_COUNT)
        )
    )
    await asyncio.sleep(3)
    await cluster.wait_until_drained()
    for track in second.tracks:
        segments = await read_track(cluster, track)
        statuses = [second.statuses[track, index] for index in range(SECOND_COUNT)]
        log_event(f"{track}: {format_segments(segments)}; statuses of the second run: {statuses}")
        tags = [tag for segment in segments[FIRST_COUNT:] for tag in segment.list_tags()]
        if lost_segments := list_lost_segments(second, track, tags):
            cluster.add_violation("lost media", f"segments={lost_segments} of {track} got 200 and are not published")
        if set(statuses) != {200}:
            cluster.add_violation("refusal", f"the only encoder got statuses={statuses} for {track}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
