"""After a gateway restart, the next period is dated before the previous one.

Promise: P2b.
Trigger: the encoder delivers its first 12 s at once, as after buffering, so dates run ahead of the clock. Later the encoder
restarts, which keeps the dates in order, and then the gateway restarts.
Expected: each period starts after the previous one.
--control: the gateway does not restart. The same segment is omitted, so there is still a discontinuity.
"""

import asyncio
import re

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    first, second = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b")
    await first.send_inits()
    for segment in range(6):
        await asyncio.gather(*[first.send_segment(track, segment, is_paced=False) for track in first.tracks])
    await first.send_segments(range(6, 9))
    await second.send_inits()
    await second.send_segments(range(2))
    assert await cluster.wait_until_drained(), "the spool is not empty"
    if not IS_CONTROL:
        cluster.restart_nodes(["gateway-1"])
        await cluster.wait_until_ready(["gateway-1"])
    await second.send_segments(range(3, 6))
    text = (await cluster.fetch_from_edge("edge-1", "/live/final/manifest.mpd")).body.decode()
    starts_s = [float(value) for value in re.findall(r'<Period [^>]*start="PT([\d.]+)S"', text)]
    offsets_s = [round(start_s - starts_s[0], 1) for start_s in starts_s]
    log_event(f"period offsets_s={offsets_s}")
    if offsets_s != sorted(offsets_s):
        cluster.add_violation("dates", f"the periods start at offsets_s={offsets_s}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
