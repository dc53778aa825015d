"""`end` without `force` discards the confirmed spool of a gateway that is starting.

Promise: EN-8, EN-9; docs/gateway.md ("The origin first waits until the gateways have published their backlog").
Trigger: a gateway is down with a spool. The operator repeats `end` after each 503, and the gateway is started.
Expected: `end` succeeds only after the spool is published.
--control: `end` is sent once the gateway is ready.
"""

import asyncio

from audit_support import LINK_SILENT
from gateway_support import *


async def run_scenario(cluster) -> None:
    encoder = ScriptedEncoder(cluster, tracks=("video", "video-b", "video-c", "video-d", "video-e", "video-f", "audio"))
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await encoder.send_segments(range(3, 18))
    cluster.kill_node("gateway-1")
    cluster.set_links(cluster.origins, cluster.origins)
    assert await cluster.wait_until_ready(cluster.origins)
    assert (await cluster.send_to_origin("/v1/streams/final/end", "POST")).status == 503
    cluster.start_node("gateway-1")
    started_at = get_time()
    if IS_CONTROL:
        assert await cluster.wait_until_ready(["gateway-1"])
    while (await cluster.send_to_origin("/v1/streams/final/end", "POST")).status != 200:
        await asyncio.sleep(0.005)
    log_event(f"end got 200 {get_time() - started_at:.3f} s after the gateway's start")
    assert await cluster.wait_until_ready(["gateway-1"])
    log_event(f"the gateway is ready {get_time() - started_at:.3f} s after its start")
    await cluster.wait_until_drained()
    for track in ("video", "audio"):
        if lost := list_lost_segments(encoder, track, await read_tags(cluster, track)):
            cluster.add_violation("lost media", f"track={track}: confirmed segments {lost} are not published")


if __name__ == "__main__":
    run_case(run_scenario)
