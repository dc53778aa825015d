"""A fragment whose first sample lasts under 1 microsecond is never uploaded, and neither is any later one of its track.

Promise: after a 200 the samples can be downloaded, and an overlap is accepted (docs/encoders.md).
Trigger: no fault. The first argument selects the input:
  overlap    The timescale is 10 MHz, as in Smooth Streaming. One fragment overlaps the previous one of its request by one
             frame, which docs/encoders.md allows. The gateway itself shortens the first sample to one tick.
  duplicate  The timescale is 90 kHz. The first two frames of one fragment have the same decode time.
Expected: each sample that got 200 is in the recording.
--control: regular times.
"""

import sys

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, TrackFormat, list_missing, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case

HAS_DUPLICATE = "duplicate" in sys.argv


def change_times(track: str, segment: int, samples: list) -> None:
    if (track, segment) != ("video", 3) or IS_CONTROL:
        return
    if HAS_DUPLICATE:
        samples[21].decode_time, samples[21].duration = samples[20].decode_time, 2 * samples[21].duration
        samples[20].duration = 0
    else:
        for sample in samples[20:30]:
            sample.decode_time -= sample.duration
        samples[29].duration *= 2


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    video = TrackFormat(timescale=90_000 if HAS_DUPLICATE else 10_000_000, frame_s=0.04, fragment_s=0.4)
    run = FormattedRun(stream, "a", formats={"video": video, "audio": TrackFormat("Opus")}, edit_segment=change_times)
    await run.send_media(20)
    await read_stream(stream, delay_s=10)
    if lost := list_missing(run, "video", await stream.read_recordings()):
        cluster.add_violation("lost", f"{len(lost)} samples got 200, and are in no recording: {format_ranges(lost)}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
