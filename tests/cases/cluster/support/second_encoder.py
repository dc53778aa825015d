"""Runs two scripted encoders on one stream, and checks that only the first is published."""

import asyncio

from .environment import ALLOWS_AMBIGUOUS_RUN, IS_CONTROL, get_time, log_event
from .gateway import GatewayCluster
from .published import format_segments, list_lost_segments, read_track
from .recordings import fetch_cluster_recordings, list_recorded_tags
from .scripted_encoder import ScriptedEncoder

SEGMENT_COUNT = 10


async def run_encoder(encoder: ScriptedEncoder, start_time: float, count: int, delay_s=0.0, burst_s=0.0) -> None:
    """Delays the start of request 5 by `delay_s`, and sends the first `burst_s` of media at once."""

    async def send_request(track: str, index: int) -> None:
        media_time = start_time + 2 * index - burst_s
        await asyncio.sleep(max(media_time + delay_s * (index == 5) - get_time(), 0.01 * index))
        await encoder.send_segment(track, index, start_time=media_time)

    await asyncio.sleep(start_time - get_time())
    await encoder.send_inits()
    await asyncio.gather(*(send_request(track, index) for track in encoder.tracks for index in range(count)))


async def check_stream(
    cluster: GatewayCluster, stream: str, offset_s: float, count: int, delay_s=0.0, burst_s=0.0
) -> None:
    first, second = ScriptedEncoder(cluster, "a", stream), ScriptedEncoder(cluster, "b", stream, width=640)
    start_time = get_time()
    await asyncio.gather(
        run_encoder(first, start_time, SEGMENT_COUNT, delay_s=0 if IS_CONTROL else delay_s),
        run_encoder(second, start_time + offset_s, count, burst_s=0 if IS_CONTROL else burst_s),
    )
    await asyncio.sleep(3)
    segments = await read_track(cluster, "video", stream)
    text = format_segments(segments)
    log_event(f"{stream}: {text}")
    # Without run names, a request that either encoder can have sent is refused.
    is_ambiguous = ALLOWS_AMBIGUOUS_RUN and 409 in first.statuses.values()
    if is_ambiguous:
        tags = list_recorded_tags(fetch_cluster_recordings(cluster, "video", stream))
        if lost := list_lost_segments(first, "video", tags):
            cluster.add_violation("lost", f"{stream}: segments {lost} got 200 and are not recorded: {text}")
        published = [tag for segment in segments for tag in segment.list_tags()]
        own_tags = [tag for tag in published if tag[0] == first.run]
        if list_lost_segments(first, "video", published) or published[: len(own_tags)] != sorted(set(own_tags)):
            cluster.add_violation("displaced encoder", f"{stream}: confirmed {first.list_confirmed('video')}: {text}")
    elif text != " ".join(f"a{index}" for index in range(SEGMENT_COUNT)):
        cluster.add_violation("displaced encoder", f"{stream}: {text}")
    check_sections(cluster, segments, first, second)


def check_sections(cluster: GatewayCluster, segments: list, *encoders: ScriptedEncoder) -> None:
    inits = {encoder.run: encoder.inits["video"] for encoder in encoders}
    for segment in segments:
        if any(segment.init != inits[run] for run, _, _ in segment.list_tags()):
            cluster.add_violation("wrong section", f"{encoders[0].stream}: msn={segment.msn} has another run's section")
