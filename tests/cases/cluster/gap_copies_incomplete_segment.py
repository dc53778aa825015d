"""A declared gap gets the duration of a segment that is still growing, so the renditions' media times diverge.

Promise: P2b, "one number means the same media time in all video renditions", and IN-13.
Trigger: a stream has the tracks v0, v1 and a0, and all segments last 2 s. v1 stops at a segment boundary. v0 is
uploaded 2 parts (0.67 s) behind a0, as video is when its encoder has more delay than the audio encoder.
Expected: each gap of v1 lasts 2 s, as the segment with that number does in v0 and a0.
--control uploads v0 before a0, without a lag.
"""

import asyncio

from audit_support import get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success

LAG_PARTS = 0 if IS_CONTROL else 2


async def read_durations(cluster, stream: Stream, track: str) -> list[float]:
    response = require_success(
        await cluster.fetch_from_edge("edge-1", stream.get_track_path(track) + "dvr.m3u8"), "playlist"
    )
    return [float(line[8:].rstrip(",")) for line in response.body.decode().splitlines() if line.startswith("#EXTINF:")]


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final", ["v0", "v1", "a0"]).create()
    start = get_time()
    for step in range(6 * 15 + LAG_PARTS):
        for track, position, end in (("v0", step - LAG_PARTS, 90), ("v1", step - LAG_PARTS, 12), ("a0", step, 90)):
            if 0 <= position < end:
                require_success(await stream.put_part(2000, track), "part upload")
        await asyncio.sleep(start + (step + 1) / 3 - get_time())
    await asyncio.sleep(1)
    expected, actual = await read_durations(cluster, stream, "v0"), await read_durations(cluster, stream, "v1")
    log_event(f"EXTINF of v0: {expected}")
    log_event(f"EXTINF of v1: {actual}")
    if len(actual) < 10:
        raise RuntimeError(f"v1 has {len(actual)} segments, expected at least 10")
    if (drift_s := sum(expected[: len(actual)]) - sum(actual)) > 0.01:
        cluster.add_violation("media time", f"segment {len(actual)} starts {drift_s:.2f} s earlier in v1 than in v0")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
