"""Audio that returns after a dropout has its first whole segment replaced by a gap, although it got 200 on time.

Promise: docs/sources.md ("Whole segments of one track: they become gaps"; "Audio resumes at once").
Trigger: the audio stops within a segment, misses the next one, and returns at a segment's start. The video continues.
Expected: every confirmed sample is published.
--control: the audio stops at a segment's end.
"""

import asyncio

from gateway_support import IS_CONTROL, run_case
from ingest_history_support import Run, Stream


async def run_scenario(cluster) -> None:
    streams = [Stream(cluster, f"{mode}-{end_s}") for mode in ("whole", "chunked") for end_s in (12, 14)]
    runs = [
        Run(stream, "a", upload_mode=mode, dropouts=(("audio", 10 if IS_CONTROL else 9, int(end_s)),))
        for stream in streams
        for mode, end_s in [stream.name.split("-")]
    ]
    await asyncio.gather(*(run.send_media(22) for run in runs))
    await asyncio.sleep(4)
    for stream in streams:
        await stream.check_history()
        print(stream.format_report())
        cluster.violations += stream.findings


if __name__ == "__main__":
    run_case(run_scenario)
