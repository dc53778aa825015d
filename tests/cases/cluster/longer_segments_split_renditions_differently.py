"""An encoder restarts with 6 s segments on a stream with 2 s segments, and its media reaches the origins as a backlog.

Usage: longer_segments_split_renditions_differently.py [--control]
Promise: P2b, one number means the same media time in all video renditions. `--control` omits the origins' outage.
Expected: both renditions split the long segments at the same times, and no date goes back.
"""

import asyncio
import itertools

from gateway_support import run_case
from ingest_history import check_streams
from ingest_history_support import Run, Stream
from origin_support import IS_CONTROL


async def send_runs(stream: Stream, duration_s: float, fragment_scale: float) -> None:
    await Run(stream, "a").send_media(11)
    await Run(stream, "b", segment_s=6, fragment_scale=fragment_scale).send_media(duration_s)
    await Run(stream, "c", segment_s=1).send_media(3)


async def run_scenario(cluster) -> None:
    cases = list(itertools.product([13.5, 15.7, 17.5, 20], [0.1, 1]))
    streams = [Stream(cluster, f"stream-{index}") for index in range(len(cases))]
    runs = asyncio.gather(*(send_runs(stream, *case) for stream, case in zip(streams, cases)))
    if not IS_CONTROL:
        await asyncio.sleep(14)
        for name in cluster.origins[:2]:
            cluster.kill_node(name)
        await asyncio.sleep(14)
        for name in cluster.origins[:2]:
            cluster.start_node(name)
    await runs
    await check_streams(cluster, streams, [])
    for stream in streams:
        high, low = ([(entry.duration_s, entry.is_gap) for entry in stream.timelines[track]] for track in ("hd", "sd"))
        if high != low:
            differences = [(msn, *pair) for msn, pair in enumerate(zip(high, low)) if pair[0] != pair[1]]
            cluster.add_violation("renditions differ", f"{stream.name}: (msn, hd, sd) = {differences}")


if __name__ == "__main__":
    run_case(run_scenario)
