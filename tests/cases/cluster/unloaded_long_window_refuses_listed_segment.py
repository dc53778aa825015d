"""An edge refuses a segment that it has listed, because it dropped the stream's history while the viewer paused.

Promise: P3a (media that an edge has named starts within 1 s at that edge). From `round_trip_ms=80` also P4a (retries
succeed within 3 s).
Trigger: a stream has `hours` of history, and the shield is `round_trip_ms` from the edge. The only viewer loads the rewind
playlist, plays an old segment, and pauses for 33 s. There is no fault.
Expected: the next segment gets 200 at the first attempt. With --control, the viewer pauses for 20 s.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_option, get_time, log_event, require_condition
from support.ingest import create_stream, format_position, require_ingest
from support.runner import run_case

WINDOW_S = int(get_option("hours", 24.0) * 3600)
ROUND_TRIP_S = get_option("round_trip_ms", 20) / 1000
BATCH_PARTS = 252


async def fetch_with_retries(cluster, path: str) -> list[tuple[int, float]]:
    """Returns the status of each attempt, with the time since the first."""
    attempts, started_at = [], get_time()
    while not attempts or (attempts[-1][0] != 200 and get_time() < started_at + 30):
        response = await cluster.fetch_from_edge("edge-1", path)
        attempts.append((response.status, round(get_time() - started_at, 2)))
    log_event(f"{path}: {attempts}")
    return attempts


async def run_scenario(cluster) -> str | None:
    # An edge without viewers keeps one stream loaded, which must be another one.
    await create_stream(cluster, "other", ["v0"])
    prefix = await create_stream(cluster, "event", ["v0"], window_s=WINDOW_S)
    for start in range(0, 3 * WINDOW_S, BATCH_PARTS):
        indices = range(start, min(3 * WINDOW_S, start + BATCH_PARTS))
        body = b"".join(f"{format_position(index)} 8\n".encode() + index.to_bytes(8) for index in indices)
        await require_ingest(cluster, "event/tracks/v0/parts", "POST", body)
    await require_ingest(cluster, "event/end", "POST")
    cluster.set_links(cluster.edges, cluster.shields, delay_s=ROUND_TRIP_S / 2)
    await asyncio.sleep(3)
    for name in ("dvr.m3u8", "s100.m4s"):
        attempts = await fetch_with_retries(cluster, f"{prefix}v0/{name}")
        require_condition(attempts[-1][0] == 200, f"{name} is not served")
    await asyncio.sleep(20 if IS_CONTROL else 33)
    attempts = await fetch_with_retries(cluster, f"{prefix}v0/s101.m4s")
    if len(attempts) > 1:
        return f"the listed segment s101.m4s got (status, seconds) {attempts}"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
