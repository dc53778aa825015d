"""An operator's `discontinuity` during an encoder's stall drops the rest of the open video segment, which then gets 200.

Promise: `POST .../discontinuity` beside a running encoder loses nothing, and confirmed media is published.
Trigger: the encoder stalls for 12 s inside a segment, with its requests open. The operator sends `discontinuity` after 10 s of that.
Expected: each sample that got 200 is published. Refusing the rest of the segment is right too.
--control: the operator sends nothing.
"""

import asyncio

from support.client import require_success
from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case
from support.scripted_encoder import TIMESCALE


def delay_samples(_track: str, _segment: int, samples: list) -> None:
    for sample in samples:
        sample.sent_at += 12 * (sample.decode_time >= 6.66 * TIMESCALE)


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", edit_segment=delay_samples)
    task = asyncio.create_task(run.send_media(14))
    await asyncio.sleep(17)
    if not IS_CONTROL:
        require_success(await cluster.send_to_origin("/v1/streams/final/discontinuity", "POST"), "the discontinuity")
    await task
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
