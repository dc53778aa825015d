"""A track whose timestamps go back alone becomes a standby source, so it gets 200 and is never published again.

Promise: wrapped 32-bit decode times are accepted, a named run continues after a restart of the gateway, a run whose
timestamps go back continues after a discontinuity, and each track resumes.
Trigger, by the first argument:
  wrap  The 32-bit decode times of the 90 kHz video wrap, which happens after 13.3 hours. Those of the 48 kHz audio do
        not. Later the gateway restarts, with its disk.
  step  No fault. The audio's timestamps go back by 30 s, while its segment and `mfhd` numbers continue.
Expected: in the last 10 s, each sample that gets 200 is published.
--control: the video's times do not wrap, or the audio's do not go back.
"""

import asyncio
import sys

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, TrackFormat, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

DURATION_S = 40


def move_audio_back(track: str, segment: int, samples: list) -> None:
    for sample in samples if track == "audio" and segment >= 4 and not IS_CONTROL else []:
        sample.decode_time -= 30 * 90_000


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    if "step" in sys.argv:
        run = FormattedRun(stream, "a", first_time_s=100, edit_segment=move_audio_back)
        await run.send_media(DURATION_S)
    else:
        formats = {
            "video": TrackFormat(has_32_bit_times=True),
            "audio": TrackFormat("Opus", timescale=48_000, has_32_bit_times=True),
        }
        run = FormattedRun(stream, "a", formats=formats, first_time_s=2**32 / 90_000 - (600 if IS_CONTROL else 6))
        task = asyncio.create_task(run.send_media(DURATION_S))
        await asyncio.sleep(13)
        cluster.restart_nodes(["gateway-1"])
        await task
    check_published(run, await read_stream(stream), start_s=DURATION_S - 10)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
