"""When ingest fills the disks, a snapshot uses up the log's reserve on all three origins, and nothing commits again.

Promises: OR-5 ("parts get 507, stored parts are still served"), OR-13 ("the part files always leave 256 MiB, or 5%
of a smaller disk, for the log") and IN-9 ("free space, and send it again").
Trigger: the origins have 32 MiB file systems (tmpfs, which needs root). A stream of 60-byte parts fills them, so
the snapshot (about 28 bytes per part) is larger than the reserve. On large disks the same holds from about 9 million
parts. No node has a fault.
Expected: the upload that does not fit gets 507. 50 s later, which uses up the last block of the log file, playlists
are still served and the operator can delete the stream.
--control fills the disks with parts of 20,000 bytes.
"""

import asyncio
import shutil

from audit_support import log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, mount_small_disks


async def run_scenario(cluster) -> None:
    with mount_small_disks(cluster, cluster.origins, 32):
        await cluster.start()
        other, stream = await Stream(cluster, "other").create(), await Stream(cluster, "final").create()
        await other.post_batch(12, 1000)
        for _ in range(5000):
            if not (response := await stream.post_batch(256, 20_000 if IS_CONTROL else 60)).is_success:
                break
            stream.bodies.clear()
        log_event(f"after {stream.positions['v0']} parts: {response.describe()}")

        async def has_lost_quorum() -> bool:
            return not any([await cluster.is_ready(name) for name in cluster.origins])

        await wait_until(has_lost_quorum, 45)
        await asyncio.sleep(5)
        for name in cluster.origins:
            directory = cluster.get_data_directory(name)
            sizes = {path.name: path.stat().st_size for path in (directory / "log").iterdir()}
            log_event(
                f"{name}: {shutil.disk_usage(directory).free} bytes free; {sizes}; ready {await cluster.is_ready(name)}"
            )
        if not (response := await cluster.fetch_from_edge("edge-1", other.get_track_path() + "dvr.m3u8")).is_success:
            cluster.add_violation("playlist", f"the playlist of another stream gets {response.describe()}")
        if not (response := await stream.send_request("DELETE", "", timeout_s=10)).is_success:
            cluster.add_violation("ingest", f"DELETE gets {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=1, edge_count=1)
