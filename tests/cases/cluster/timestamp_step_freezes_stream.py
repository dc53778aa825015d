"""After timestamps step back, every request gets 200, nothing is published, and no failure is reported.

Trigger, by the first argument:
  jump     the timestamps of a named run jump back by 900 s between two requests, to a range that it never used
  wiped    the same, and the gateway later restarts with an empty disk
  restart  an encoder whose timestamps count from the Unix epoch is 60 s ahead, and restarts with a corrected clock
  standby  a standby whose clock is 60 s ahead runs for 6 s beside a healthy encoder, which later loses one segment
Expected: the last 10 s of the healthy encoder are published, or its requests are refused with a cause.
--control: no step.
"""

import asyncio
import sys

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.ingest_history import Run, Stream
from support.runner import run_case


async def run_scenario(cluster) -> None:
    stream, mode, offset_s = Stream(cluster, "final"), sys.argv[1], 0 if IS_CONTROL else 60
    run = Run(stream, "a", is_locked=mode in ("restart", "standby"))
    run.dropouts = tuple((track, 22, 24) for track in run.tracks if mode == "standby")
    if mode in ("jump", "wiped"):
        run.first_time_s, run.jumps = 1000, ((10, 99, -15 * offset_s),)
        task = asyncio.create_task(run.send_media(34))
        await asyncio.sleep(19)
        if mode == "wiped":
            cluster.restart_nodes(["gateway-1"], wipe=True)
        await task
    elif mode == "restart":
        await Run(stream, "b", is_locked=True, first_time_s=offset_s).send_media(10)
        await run.send_media(20)
    else:
        task = asyncio.create_task(run.send_media(40))
        await asyncio.sleep(10)
        await Run(stream, "b", ("gateway-2",), is_locked=True, first_time_s=offset_s).send_media(6)
        await task
    await asyncio.sleep(5)
    await stream.check_history(is_publication_checked=False)
    stream.findings.clear()
    print(stream.format_report())
    published = {sample for segment in stream.timelines["hd"] for sample in segment.samples}
    if missing := [sample for sample in run.samples["hd"][-300:] if sample.is_confirmed and sample not in published]:
        cluster.add_violation("frozen stream", f"{len(missing)} of the last 300 frames got 200 and are not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
