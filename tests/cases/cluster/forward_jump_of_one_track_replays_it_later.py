"""A track whose timestamps jump forward alone gets 200 and gaps while its run lasts, and is published after the other tracks' end.

Promise: with one encoder everything that arrives on time is published, and nothing is published out of order.
Trigger: no fault. After 8 s, the audio's timestamps of a named run jump forward by 600 s, and the video's continue.
Expected: the audio that gets 200 in the last 10 s of the run is published while the run lasts. Refusing it is right too.
--control: the timestamps of both tracks jump.
"""

import asyncio

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

DURATION_S = 36


def move_forward(track: str, segment: int, samples: list) -> None:
    for sample in samples if segment >= 4 and (track == "audio" or IS_CONTROL) else []:
        sample.decode_time += 600 * 90_000


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", edit_segment=move_forward)
    task = asyncio.create_task(run.send_media(DURATION_S + 6))
    await asyncio.sleep(DURATION_S)
    check_published(run, await read_stream(stream, 0), DURATION_S - 14, DURATION_S - 4)
    await task
    await read_stream(stream, 12)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
