"""Audio that returns after a dropout has its first whole segment replaced by a gap, although it got 200 on time.

Promise: docs/sources.md ("Whole segments of one track: they become gaps"; "Audio resumes at once").
Trigger: whole-segment uploads. One of two audio tracks stops within a segment, misses the next one, and returns.
Expected: every confirmed sample is published.
--control: the audio stops at a segment's end.
"""

import asyncio

from gateway_support import IS_CONTROL, run_case
from ingest_history_support import Run, Stream


async def run_scenario(cluster) -> None:
    streams = [Stream(cluster, f"final-{index}") for index in range(6)]
    dropouts = (("audio", 10 if IS_CONTROL else 9, 12),)
    runs = [
        Run(stream, "a", tracks=("hd", "audio", "audio2"), upload_mode="whole", dropouts=dropouts) for stream in streams
    ]
    await asyncio.gather(*(run.send_media(22) for run in runs))
    await asyncio.sleep(4)
    for stream in streams:
        await stream.check_history()
        print(stream.format_report())
        cluster.violations += stream.findings


if __name__ == "__main__":
    run_case(run_scenario)
