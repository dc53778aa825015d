"""If a run's timestamps go back twice during one pause of its gateway, media that got 200 is not published.

Promise: a named run whose timestamps go back continues after a discontinuity, and confirmed media is published.
Trigger: the gateway is paused for 9 s, in which the timestamps of all tracks go back by 100 s twice.
Expected: every sample that got 200 is published.
--control: the gateway is not paused.
"""

import asyncio

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case


def step_back(_track: str, segment: int, samples: list) -> None:
    for sample in samples:
        sample.decode_time -= 100 * 90_000 * ((segment >= 4) + (segment >= 6))


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", first_time_s=1000, edit_segment=step_back)
    task = asyncio.create_task(run.send_media(26))
    await asyncio.sleep(7)
    if not IS_CONTROL:
        cluster.pause_node("gateway-1")
        await asyncio.sleep(9)
        cluster.resume_node("gateway-1")
    await task
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
