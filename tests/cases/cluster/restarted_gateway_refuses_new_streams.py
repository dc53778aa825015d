"""After a restart, a gateway that has carried 256 streams in its lifetime refuses every new stream for 10 minutes.

Promise: EN-1, EN-9 and EN-13 (503 is for the limit of 256 streams; here the gateway has no active stream).
Trigger: 256 stream names were used, and have been idle for over 10 minutes. The gateway restarts, and ffmpeg starts a new stream.
Expected: the new stream is published.
--control: the gateway does not restart. Each run takes 11 minutes.
"""

import asyncio

from audit_support import run_audit
from gateway_support import *
from players_support import send_to_origin, start_encoder

MAX_STREAM_COUNT = 256
IDLE_DURATION_S = 605


async def run_scenario(cluster: Cluster) -> None:
    async def upload_init(stream: str) -> Response:
        return await cluster.send_once(
            cluster.ports["gateway-1"] + 1,
            f"/v1/cmaf/{stream}/video/init.mp4",
            method="PUT",
            body=build_init("video"),
            headers={"Authorization": f"Bearer {cluster.tokens['ingest']}"},
        )

    for index in range(MAX_STREAM_COUNT):
        response = await upload_init(f"event-{index}")
        assert response.is_success, response.describe()
    await asyncio.sleep(IDLE_DURATION_S)
    if not IS_CONTROL:
        cluster.restart_nodes(["gateway-1"])
        assert await cluster.wait_until_ready(["gateway-1"])
    start_encoder(cluster, heights=(90,))
    await asyncio.sleep(20)
    status = (await send_to_origin(cluster, "GET", "/v1/streams/final")).status
    log_event(f"GET /v1/streams/final: status={status}")
    if status != 200:
        cluster.add_violation(
            "refused", f"no stream after 20 s; an upload gets {(await upload_init('final')).describe()}"
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, has_gateway=True)
