"""One fragment that lies inside its predecessor's declared end stops its track for the rest of the run.

Promise: after a 200 the samples can be downloaded, and an overlap of under 1 s with the request's previous fragment is
accepted (docs/encoders.md).
Trigger: no fault. The encoder overestimates the duration of one fragment's last sample, so that the next fragment of the
same request ends no later. The first argument selects the encoder:
  whole    It uploads whole segments of 0.33 s fragments, and declares one frame as 0.5 s. All later requests get 200, and
           nothing of them is recorded.
  chunked  It uploads each frame as a fragment, and declares one as two frames. All later requests get 409 `run_reused`.
Expected: each sample that got 200 is in the recording, and the video of the last 8 s is published.
--control: all durations are true.
"""

import sys

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, TrackFormat, list_missing, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case

UPLOAD_MODE = "chunked" if "chunked" in sys.argv else "whole"


def lengthen_sample(track: str, segment: int, samples: list) -> None:
    if (track, segment) == ("video", 3) and not IS_CONTROL:
        samples[19].duration *= 2 if UPLOAD_MODE == "chunked" else 15


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    fragment_s = 1 / 30 if UPLOAD_MODE == "chunked" else 1 / 3
    formats = {"video": TrackFormat(fragment_s=fragment_s), "audio": TrackFormat("Opus")}
    run = FormattedRun(stream, "a", formats=formats, upload_mode=UPLOAD_MODE, edit_segment=lengthen_sample)
    await run.send_media(24)
    published = (await read_stream(stream, delay_s=10))["video"]
    if lost := list_missing(run, "video", await stream.read_recordings()):
        cluster.add_violation("lost", f"{format_ranges(lost)} got 200, and is in no recording")
    if missing := [sample for sample in run.samples["video"][-240:] if sample not in published]:
        cluster.add_violation("stopped", f"{format_ranges(missing)} is not published; status {missing[-1].statuses}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
