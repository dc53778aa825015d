"""The first samples of a request get 200 and are discarded, and the frames that need them are published.

Promise: after a 200 the samples can be downloaded, and each published sample has an unbroken chain from its key frame.
Trigger: no fault. The encoder drops one video frame near the end of a segment, and estimates the duration of the segment's
last sample from the previous one, as two frames. The next request therefore begins one frame before that sample's end.
Expected: each sample that got 200 is in the recording, and no published frame lacks its key frame.
--control: the frame is dropped too, and the last sample has its true duration.
"""

import itertools

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, list_missing, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case


def drop_frame(track: str, segment: int, samples: list) -> None:
    if (track, segment) == ("video", 2):
        del samples[-2]
        samples[-2].duration *= 2
        samples[-1].duration *= 1 if IS_CONTROL else 2


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", edit_segment=drop_frame)
    await run.send_media(12)
    published = (await read_stream(stream))["video"]
    if lost := list_missing(run, "video", await stream.read_recordings()):
        kinds = ["key frame" if sample.is_key else "frame" for sample in lost]
        cluster.add_violation("lost", f"{format_ranges(lost)} ({kinds}) got 200, and is in no recording")
    for previous, sample in itertools.pairwise(published):
        if sample.index != previous.index + 1 and not sample.is_key:
            cluster.add_violation("undecodable", f"{format_ranges([sample])} is published without its predecessor")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
