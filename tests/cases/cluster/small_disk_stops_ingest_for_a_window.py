"""On disks that meet the documented size, ingest stops with 507 for longer than a whole window.

Promises: docs/origin.md ("each origin needs disk for the sum of all bitrates times the window"), OR-13 and D3.
Trigger: one stream of 3 MB/s with a window of 40 s (120 MB), and `max_disk_bytes` at 115% of that. There is no fault.
The encoder repeats a refused part, and then continues in real time.
Expected: no 507 for more than 15 s, which covers the retention margin of 5 target durations and one garbage collection.
--control sets `max_disk_bytes` to 250%.
"""

import asyncio
import json

from audit_support import PART_DURATION_S, get_time, log_event, parse_playlist, run_audit
from origin_support import IS_CONTROL, Stream

WINDOW_S, PART_BYTES = 40, 1_000_000
MAX_DISK_BYTES = int(WINDOW_S / PART_DURATION_S * PART_BYTES * (2.5 if IS_CONTROL else 1.15))


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final", window_s=WINDOW_S).create()
    start_time, due_time, refused_at, longest_refusal_s = get_time(), get_time(), None, 0.0
    while get_time() < start_time + (105 if refused_at else 75):
        response = await stream.put_part(PART_BYTES)
        stream.bodies.clear()
        if response.status == 507:
            if not refused_at:
                log_event(f"first 507 at position {stream.positions['v0']}")
            refused_at = refused_at or get_time()
            longest_refusal_s = max(longest_refusal_s, get_time() - refused_at)
        elif response.status == 409:
            next_msn = json.loads(response.body)["next_msn"]
            log_event(f"409 at position {divmod(stream.positions['v0'], 6)}: {response.body.decode()}")
            stream.positions["v0"] = 6 * next_msn
        else:
            assert response.is_success, f"part upload: {response.describe()}"
            refused_at = None
        due_time = max(due_time + PART_DURATION_S, get_time())
        await asyncio.sleep(due_time - get_time())
    playlist = parse_playlist(
        (await cluster.fetch_from_edge("edge-1", stream.get_track_path() + "dvr.m3u8")).body.decode()
    )
    log_event(f"dvr.m3u8 lists {len(playlist.segments)} segments; longest run of 507: {longest_refusal_s:.1f} s")
    if longest_refusal_s > 15:
        cluster.add_violation(
            "ingest", f"507 for {longest_refusal_s:.1f} s with window_s={WINDOW_S} and max_disk_bytes={MAX_DISK_BYTES}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, settings=f"[origin]\nmax_disk_bytes = {MAX_DISK_BYTES}\n")
