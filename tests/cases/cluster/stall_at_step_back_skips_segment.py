"""If an encoder stalls for 1.5 s just before its timestamps go back, the first segment after the step is not published.

Promise: the run continues as a new source after a discontinuity, and confirmed media is published unless the stream has
passed its time.
Trigger: one named run, whose timestamps go back by 500 s in all tracks. Its uploads stall for 1.5 s in the last second
before the step, and then catch up, in order.
Expected: every sample that got 200 is published.
--control: the step without the stall.
"""

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case


def step_back(_track: str, segment: int, samples: list) -> None:
    for sample in samples if segment >= 4 else []:
        sample.decode_time -= 500 * 90_000
    for sample in samples[len(samples) // 2 + 1 :] if segment == 3 and not IS_CONTROL else []:
        sample.sent_at += 1.5


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", first_time_s=1000, edit_segment=step_back)
    await run.send_media(20)
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
