"""Origins that restart on a disk that another program has filled cannot use the room that their log has.

Promise: docs/origin.md, Failures: "If another program takes the reserve too, the log has room for about 20 more minutes."
Trigger: another file fills the disks of two origins, and their processes restart one after the other. It needs root.
`--control` leaves the restarts out.
Expected: playlists are served, and a deletion, which frees space, is committed.
"""

import asyncio
import contextlib

from audit_support import Cluster, run_audit
from origin_support import IS_CONTROL, Stream, mount_small_disks, require_success


async def run_scenario(cluster: Cluster) -> None:
    with mount_small_disks(cluster, cluster.origins, 64):
        await cluster.start()
        stream, large_stream = await Stream(cluster, "match").create(), await Stream(cluster, "large").create()
        require_success(await stream.post_batch(60, 1000), "batch upload")
        require_success(await large_stream.post_batch(120, 100_000), "batch upload")
        await asyncio.sleep(2)
        for origin in cluster.origins[:2]:
            with contextlib.suppress(OSError):
                (cluster.get_data_directory(origin) / "filler").write_bytes(bytes(64 << 20))
            cluster.restart_nodes([] if IS_CONTROL else [origin])
            await asyncio.sleep(4)
        responses = {
            "dvr.m3u8": await cluster.fetch_from_edge("edge-1", stream.get_track_path() + "dvr.m3u8"),
            "DELETE": await large_stream.send_request("DELETE", "", timeout_s=8),
        }
        for name, response in responses.items():
            if not response.is_success:
                cluster.add_violation("refused", f"{name}: {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=1, edge_count=1)
