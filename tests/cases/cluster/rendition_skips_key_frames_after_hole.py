"""After one lost request, a rendition's later key frames in that segment get 200 and are not published.

Promise: everything that reaches a gateway on time is published.
Trigger: segments of 6 s have a key frame and a request for each second. One request of the rendition `sd` is lost.
Expected: each sample that got 200 is published.
--control: no request is lost.
"""

import asyncio

from support.environment import IS_CONTROL, get_time
from support.formatted_run import FormattedRun, TrackFormat, check_published, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Sample, Stream, build_fragment
from support.runner import run_case
from support.scripted_encoder import TIMESCALE

FORMATS = {"hd": TrackFormat(), "sd": TrackFormat(width=160), "audio": TrackFormat("Opus", frame_s=1 / 30)}
FRAME_TICKS = TIMESCALE // 30


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", formats=FORMATS, started_at=get_time())
    stream.runs.append(run)
    for track, track_format in FORMATS.items():
        run.inits[track] = track_format.build_init()
        await run.send_file("gateway-1", f"{track}/init.mp4", [run.inits[track], None], [])
    for second in range(24):
        await asyncio.sleep(run.started_at + second + 1 - get_time())
        for track in FORMATS:
            samples = [
                Sample(
                    f"<a:{track}:{index}>".encode(),
                    index * FRAME_TICKS,
                    FRAME_TICKS,
                    index % 30 == 0 or track == "audio",
                )
                for index in range(30 * second, 30 * second + 30)
            ]
            for sample in samples:
                run.add_sample(track, sample)
            if IS_CONTROL or (track, second) != ("sd", 13):
                chunks = [build_fragment(samples, second % 6 == 0, second + 1, False), None]
                stream.uploads.append(
                    asyncio.create_task(run.send_file("gateway-1", f"{track}/{second}.m4s", chunks, samples))
                )
    check_published(run, await read_stream(stream))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
