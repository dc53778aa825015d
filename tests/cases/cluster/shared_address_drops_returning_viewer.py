"""A returning HTTP/1.1 viewer skips media if another viewer has its address.

Promise: P2a.
Trigger: a viewer arrives 60 s behind the live edge with a blocking reload, loads its next segment, and reloads at the
end of that playlist. Another viewer with the same address, as behind a NAT or a proxy, has reloaded before.
Expected: the second playlist still has the viewer's next segment.
--control: there is no other viewer.
"""

import asyncio

from audit_support import Client, Publisher, log_event, parse_playlist, run_audit
from delivery_support import IS_CONTROL

RESUME_MSN = 30


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(60)
    publisher.start()
    await asyncio.sleep(2)
    viewer, other_viewer = (Client(cluster, cluster.ports["edge-1"] + 1) for _ in range(2))

    async def fetch_file(client: Client, name: str) -> bytes:
        response = await client.send_request(publisher.get_track_path("v0") + name)
        assert response.is_success, f"{name}: {response.describe()}"
        return response.body

    if not IS_CONTROL:
        await fetch_file(other_viewer, "live.m3u8")
    first = parse_playlist((await fetch_file(viewer, f"live.m3u8?_HLS_msn={RESUME_MSN}&_HLS_part=0")).decode())
    await fetch_file(viewer, f"s{RESUME_MSN}.m4s")
    query = "_HLS_msn={}&_HLS_part={}".format(*divmod(first.last_position + 1, 6))
    second = parse_playlist((await fetch_file(viewer, f"live.m3u8?{query}")).decode())
    log_event(f"the playlists start at {first.first_msn} and {second.first_msn}")
    if second.first_msn > RESUME_MSN + 1:
        cluster.add_violation("gap", f"the next segment is {RESUME_MSN + 1}, but MEDIA-SEQUENCE is {second.first_msn}")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
