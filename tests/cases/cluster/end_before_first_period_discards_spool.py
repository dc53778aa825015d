"""`end` without `force` discards the spool of a stopped gateway that has not begun a period in the stream yet.

Promise: EN-8; docs/gateway.md (only `force=true` ends a stream without the spool of an unreachable gateway).
Trigger: the operator creates the stream through the API. The encoder sends 10 s while the origins have no quorum, and gets 200. The
gateway is killed, the quorum returns, the operator sends `end`, and the gateway restarts.
Expected: `end` gets 503, or every confirmed segment is published.
--control: the gateway publishes one segment before the outage.
"""

import asyncio
import json

from gateway_support import *

DEFINITION_KEYS = ("target_duration_s", "part_target_s", "window_s", "segment_duration_us", "tracks")


async def run_scenario(cluster) -> None:
    rehearsal, encoder = ScriptedEncoder(cluster, stream="rehearsal"), ScriptedEncoder(cluster)
    await rehearsal.send_inits()
    await rehearsal.send_segments(range(3))
    status = json.loads((await cluster.send_to_origin("/v1/streams/rehearsal")).body)
    for track in status["tracks"]:
        del track["next_msn"], track["next_part"]
    definition = json.dumps({key: status[key] for key in DEFINITION_KEYS if key in status}).encode()
    assert (await cluster.send_to_origin("/v1/streams/final", "PUT", body=definition)).status == 201
    await encoder.send_inits()
    await encoder.send_segments(range(int(IS_CONTROL)))
    for origin in cluster.origins[1:]:
        cluster.pause_node(origin)
    await encoder.send_segments(range(int(IS_CONTROL), 5))
    cluster.kill_node("gateway-1")
    for origin in cluster.origins[1:]:
        cluster.resume_node(origin)
    await cluster.wait_until_ready(cluster.origins)
    await asyncio.sleep(3)
    log_event(f"final/end: {(await cluster.send_to_origin('/v1/streams/final/end', 'POST')).describe()}")
    cluster.start_node("gateway-1")
    await cluster.wait_until_ready(cluster.gateways)
    await asyncio.sleep(2)
    await cluster.wait_until_drained()
    for track in encoder.tracks:
        if lost_segments := list_lost_segments(encoder, track, await read_tags(cluster, track)):
            cluster.add_violation("lost media", f"{track}: segments {lost_segments} got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario)
