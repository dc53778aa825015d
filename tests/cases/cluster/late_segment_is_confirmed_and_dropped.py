"""Media that arrives after the reorder timeout gets 200 and is dropped, and nothing reports it.

Trigger: the last fragment of one video segment is delayed by 0.9 s, as by TCP retransmissions, so the next request overtakes it.
Expected: the fragment and the next segment are published, or their requests get an error status, or a failure is counted.
--control: the delay is 0.45 s, so the overtaking is within `gateway.reorder_timeout_ms`.
"""

import asyncio

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import SEGMENT_DURATION_S, ScriptedEncoder


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    task = asyncio.create_task(
        encoder.send_segments(range(9), is_omitted=lambda track, segment: (track, segment) == ("video", 4))
    )
    await asyncio.sleep(4 * SEGMENT_DURATION_S)
    await encoder.send_segment("video", 4, last_fragment_delay_s=0.45 if IS_CONTROL else 0.9)
    await task
    await cluster.wait_until_drained()
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    lost = list_lost_segments(encoder, "video", await read_tags(cluster, "video"))
    if lost and not await cluster.count_gateway_failures():
        cluster.add_violation(
            "lost", f"video segments {lost} got 200 and are missing or incomplete, and no failure was counted"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
