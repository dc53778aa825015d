"""`POST .../end` after the encoder has exited discards the backlog that the gateway is still publishing.

Promise: EN-8 (parts spooled without a quorum are all published afterwards), IN-3.
Trigger: the origins lose their quorum for the last 20 s of an event. The encoder finishes, with 200 for every segment. The quorum
returns, and 1 s later the operator ends the stream as docs/encoders.md says.
Expected: every segment that got 200 is published, or `end` is refused while media is pending.
--control: `end` is sent once the spool is empty.
"""

import asyncio

from gateway_support import *


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster)
    await encoder.send_inits()
    await encoder.send_segments(range(3))
    for origin in cluster.origins[1:]:
        cluster.pause_node(origin)
    await encoder.send_segments(range(3, 13))
    for origin in cluster.origins[1:]:
        cluster.resume_node(origin)
    await cluster.wait_until_ready(cluster.origins)
    await (cluster.wait_until_drained() if IS_CONTROL else asyncio.sleep(1))
    log_event(f"end: {(await cluster.send_to_origin('/v1/streams/final/end', 'POST')).describe()}")
    await cluster.wait_until_drained()
    for track in encoder.tracks:
        if lost_segments := list_lost_segments(encoder, track, await read_tags(cluster, track)):
            cluster.add_violation("lost media", f"{track}: segments {lost_segments} got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario)
