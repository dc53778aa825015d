"""Audio whose uploads are over 6 s late gets 200, and is never published.

Promise: confirmed media is published.
Trigger: no node fails. The audio's uploads stop for 10 s, and then all arrive in order.
Expected: each audio sample is published, or its request gets an error status.
--control: the delay is 4 s.
"""

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

DELAY_S = 4 if IS_CONTROL else 10


async def run_scenario(cluster) -> None:
    def delay_audio(track: str, segment: int, samples: list) -> None:
        for sample in samples if track == "audio" and segment >= 4 else []:
            sample.sent_at = max(sample.sent_at, run.started_at + 8 + DELAY_S)

    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", edit_segment=delay_audio)
    await run.send_media(26)
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
