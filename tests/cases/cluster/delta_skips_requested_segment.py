"""A delta playlist skips segments that the viewer has never been told of, even the one that it asked for.

Promise: P2b (a delta merged with its base equals the full playlist) and P2a.
Trigger: a viewer with a playlist that is 0.5 s old holds `dvr.m3u8?_HLS_msn=M&_HLS_part=0&_HLS_skip=YES`. The encoder
then sends a backlog of 16 s in one batch. That is well within the 30 s of the short playlist.
Expected: EXT-X-SKIP covers only segments before M. A full playlist or a 503 is also accepted.
With --control, the backlog has 8 s.
"""

from audit_support import *
from delivery_support import *


async def run_scenario(cluster) -> None:
    writer = StreamWriter(cluster, "final", ["v0"])
    await writer.create_stream()
    await writer.put_segments(["v0"], range(20))
    for name in ("dvr.m3u8", "live.m3u8"):
        msn = max((await fetch_media_playlist(writer, "edge-1", "v0", name)).segments) + 1
        path = f"{writer.get_track_path('v0')}{name}?_HLS_msn={msn}&_HLS_part=0&_HLS_skip=YES"
        reload = asyncio.create_task(cluster.fetch_from_edge("edge-1", path))
        await asyncio.sleep(0.5)
        await writer.put_segments(["v0"], range(msn, msn + (4 if IS_CONTROL else 8)))
        response = await reload
        if response.status == 503:
            continue
        assert response.is_success, response.describe()
        if (first_msn := min(parse_media_playlist(response.body.decode()).segments)) > msn:
            cluster.add_violation(
                "gap",
                f"{name}: the base ends with segment {msn - 1}, and the delta skips all segments before {first_msn}",
            )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
