"""A restarted encoder whose burst ends just after the previous run's timestamps is published under that run's section.

Trigger: the first run lasts 4 s. The second one has another width, and sends its first 4 to 5 s at once.
Expected: both runs, complete, each with its section. With `--allow-ambiguous-run` the second may get 409 instead.
`--control` omits the burst.
"""

import asyncio

from support.environment import ALLOWS_AMBIGUOUS_RUN, IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, list_lost_segments, read_track
from support.recordings import fetch_cluster_recordings, list_recorded_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.second_encoder import check_sections, run_encoder

SEGMENT_COUNT = 8


async def check_stream(cluster: GatewayCluster, index: int, burst_s: float) -> None:
    stream = f"burst-{round(burst_s * 1000)}-{index}"
    first, second = ScriptedEncoder(cluster, "a", stream), ScriptedEncoder(cluster, "b", stream, width=640)
    start_time = get_time() + 0.17 * index
    await asyncio.gather(
        run_encoder(first, start_time, 2),
        run_encoder(second, start_time + 4.2, SEGMENT_COUNT, burst_s=0 if IS_CONTROL else burst_s),
    )
    await asyncio.sleep(3)
    segments = [segment for segment in await read_track(cluster, "video", stream) if not segment.is_gap]
    text = format_segments(segments)
    check_sections(cluster, segments, first, second)
    log_event(f"{stream}: {text}")
    is_ambiguous = ALLOWS_AMBIGUOUS_RUN and 409 in second.statuses.values()
    if is_ambiguous:
        recorded = list_recorded_tags(fetch_cluster_recordings(cluster, "video", stream))
        if not text.startswith("a0 a1") or list_lost_segments(second, "video", recorded):
            cluster.add_violation("lost", f"{stream}: confirmed {second.list_confirmed('video')}: {text}")
    elif text != "a0 a1 | " + " ".join(f"b{number}" for number in range(SEGMENT_COUNT)):
        cluster.add_violation("unrecognized restart", f"{stream}: {text}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(*(check_stream(cluster, *case) for case in enumerate((4, 4.3, 4.6, 5) * 2)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
