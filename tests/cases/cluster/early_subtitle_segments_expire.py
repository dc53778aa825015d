"""Subtitle segments that are uploaded over 5 minutes before their run starts get 200, and are never published.

Promise: a cue that arrives before its video is displayed at its own time.
Trigger: a programme's WebVTT segments are uploaded under its run name, and its encoder starts 310 s later. To shorten the wait, all
nodes are restarted with a wall clock that is 310 s ahead, which equals an outage of that length. It needs libfaketime.
--long: no node is restarted, and the script waits for 310 s.
Expected: every cue whose upload got 200 is displayed.
--control: the wait is 60 s.
"""

import asyncio
import sys

from support.environment import IS_CONTROL, find_faketime_library
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cue_texts

WAIT_S = 60 if IS_CONTROL else 310
CUES = [(start_s + 0.1, start_s + 1.9, f"second {start_s}") for start_s in range(0, 10, 2)]


async def advance_clocks(cluster: GatewayCluster) -> None:
    library = find_faketime_library()
    for name in cluster.names:
        cluster.node_environments[name] = {
            "LD_PRELOAD": library,
            "FAKETIME": f"+{WAIT_S}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
    for name in cluster.names:
        cluster.kill_node(name, is_quiet=True)
    for names in cluster.origins, cluster.shields + cluster.edges + cluster.gateways:
        for name in names:
            cluster.start_node(name)
        if not await cluster.wait_until_ready(names, 30):
            raise RuntimeError(f"{names} are not ready")
        await asyncio.sleep(3)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder, confirmed = ScriptedEncoder(cluster, run_path="final/run=match"), []
    for index, cue in enumerate(CUES):
        if (await cluster.upload_file(encoder.run_path, f"english/{index}.vtt", build_webvtt([cue]))).is_success:
            confirmed.append(cue[2])
    await asyncio.sleep(2)
    await (asyncio.sleep(WAIT_S) if "--long" in sys.argv else advance_clocks(cluster))
    await encoder.send_inits()
    await encoder.send_segments(range(len(CUES)))
    await end_stream(cluster)
    texts = await read_cue_texts(cluster)
    if missing := [text for text in confirmed if text not in texts]:
        cluster.add_violation("lost cues", f"{missing} got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
