"""With one origin down, an upload whose other remote copy fails once waits 15 s, although a quorum exists.

Usage: failed_copy_is_not_retried.py [--full-disk] [--control]
Promises: OR-4 and D3 (commits continue with one origin down), and IN-17 (only the absence of a quorum gives a late 503).
Trigger: origin-3 is down. The TCP connections from origin-1 to origin-2 are reset once, while a part is on its way.
--full-disk: no reset; instead origin-2 has reached `max_disk_bytes`.
Expected: a reply (2xx, 503 or 507) within 3 s.
--control leaves origin-3 running.
"""

import asyncio
import random
import sys

from audit_support import LINK_RESET, LINK_SILENT, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success, send_ingest

HAS_FULL_DISK = "--full-disk" in sys.argv


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.put_part(20_000), "part upload")
    if HAS_FULL_DISK:
        path = cluster.directory / "origin-2.toml"
        path.write_text(path.read_text() + "\n[origin]\nmax_disk_bytes = 30000\n")
        cluster.restart_nodes(["origin-2"])
        assert await cluster.wait_until_ready(cluster.origins), (
            "the origins are not ready after the restart of origin-2"
        )
    if not IS_CONTROL:
        cluster.kill_node("origin-3")
    await asyncio.sleep(2)
    path, body = f"/v1/streams/final/tracks/v0/parts/{stream.format_part_query(1)}", random.randbytes(20_000)
    link_index = 2 * cluster.link_indices["origin-1", "origin-2"]
    if not HAS_FULL_DISK:
        cluster.modes[link_index] = LINK_SILENT
    upload = asyncio.create_task(send_ingest(cluster, "origin-1", "PUT", path, body))
    if not HAS_FULL_DISK:
        await asyncio.sleep(0.02)
        cluster.modes[link_index] = LINK_RESET
        await asyncio.sleep(0.04)
        cluster.set_links(["origin-1"], ["origin-2"])
    await asyncio.sleep(1)
    log_event(
        f"another request at origin-1: {(await send_ingest(cluster, 'origin-1', 'PUT', '/v1/streams/final/tracks/v0/init', b'section 2')).describe()}"
    )
    response = await upload
    log_event(f"upload: {response.describe()} {response.body[:200]!r}")
    if response.finished_at - response.sent_at > 3:
        cluster.add_violation("delay", f"the upload ended with {response.describe()}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
