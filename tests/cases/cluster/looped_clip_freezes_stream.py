"""A run whose timestamps go back to repeat a clip gets 200 for every request, and nothing more is published or reported.

Promise: a named run whose timestamps go back, while its segment and `mfhd` numbers continue, becomes a new source after
a discontinuity.
Trigger: no fault. The encoder loops an 8 s clip, such as a slate. Its timestamps start again with each pass. Its segment
numbers and `mfhd` numbers rise throughout.
Expected: at least 20 s of the 32 s are published, or the later requests are refused.
--control: each pass has other sample data.
"""

import re

from support.environment import IS_CONTROL
from support.formatted_run import FormattedRun, read_stream
from support.gateway import GatewayCluster
from support.ingest_history import Stream
from support.runner import run_case

CLIP_FRAME_COUNTS = {"video": 240, "audio": 375}


def repeat_clip(track: str, _segment: int, samples: list) -> None:
    for sample in samples:
        index = int(re.search(rb":(\d+)>", sample.data)[1]) % CLIP_FRAME_COUNTS[track]
        sample.decode_time = index * sample.duration
        sample.data = sample.data if IS_CONTROL else f"<clip:{track}:{index}>".encode().ljust(200, b".")


async def run_scenario(cluster) -> None:
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", edit_segment=repeat_clip)
    await run.send_media(32)
    published_s = len((await read_stream(stream))["video"]) / 30
    if published_s < 20 and set(run.statuses) == {"200"}:
        failure_count = await cluster.count_gateway_failures()
        cluster.add_violation("frozen", f"32 s got 200, {published_s:.0f} s are published, failures={failure_count}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
