"""Without run names, a second encoder's first video segment is published as the first encoder's.

Promise: a request joins a run only if no other run can have sent it, and the playlist declares every change of the
encoder.
Trigger: two encoders with equal sections and 1 s segments use one URL, and start 0.67 s apart. Each uploads an MPD with
every segment. The first has 0.2 s fragments, and its first video request is lost. The second has 1 s fragments, and its
first MPD is lost. Its first video segment has the `mfhd` number 1 and arrives with its own audio, while the first
encoder's second segment has the number 6.
Expected: each period has the samples of one encoder. Any request may be refused.
--control: the runs have names.
"""

import asyncio
import itertools

from support.environment import IS_CONTROL, get_time
from support.formatted_run import FormattedRun, TrackFormat, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case

DURATION_S = 12
STREAM_COUNT = 4
MANIFEST = (
    '<MPD type="dynamic" availabilityStartTime="2027-01-01T00:00:00.{fraction}Z"><Period><AdaptationSet>'
    '<SegmentTemplate initialization="$RepresentationID$/init.mp4"/>'
    '<Representation id="video"/><Representation id="audio"/></AdaptationSet></Period></MPD>'
)


async def send_run(stream: Stream, name: str, fragment_s: float, lost_paths: tuple, first_manifest_index: int) -> None:
    formats = {
        "video": TrackFormat(frame_s=0.04, fragment_s=fragment_s),
        "audio": TrackFormat("Opus", fragment_s=fragment_s + 0.01),
    }
    run = FormattedRun(
        stream, name, is_named=IS_CONTROL, segment_s=1, formats=formats, section_delay_s=0, lost_paths=lost_paths
    )
    manifest = MANIFEST.format(fraction=ord(name)).encode()

    async def send_manifests(start_time: float) -> None:
        for index in range(first_manifest_index, DURATION_S):
            await asyncio.sleep(start_time + index + fragment_s + 0.002 - get_time())
            await run.send_file("gateway-1", "manifest.mpd", [manifest, None], [])

    await asyncio.gather(run.send_media(DURATION_S), send_manifests(get_time()))


async def check_stream(cluster, index: int) -> None:
    stream = Stream(cluster, f"final-{index}")
    await asyncio.sleep(0.27 * index)
    task = asyncio.create_task(send_run(stream, "a", 0.2, ("video/1.m4s",), 0))
    await asyncio.sleep(0.67)
    await asyncio.gather(task, send_run(stream, "b", 1.0, (), 1))
    await read_stream(stream)
    segments = sorted(itertools.chain(*stream.timelines.values()), key=lambda segment: segment.discontinuity)
    for _, period in itertools.groupby(segments, lambda segment: segment.discontinuity):
        samples = [sample for segment in period for sample in segment.samples]
        if len({sample.run.name for sample in samples}) > 1:
            cluster.add_violation("spliced", f"{stream.name}: one period has {format_ranges(samples)}")


async def run_scenario(cluster) -> None:
    await asyncio.gather(*(check_stream(cluster, index) for index in range(STREAM_COUNT)))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
