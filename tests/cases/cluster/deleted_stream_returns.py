"""A stream that the operator deletes is on air again within seconds, because the gateway creates it again.

Usage: deleted_stream_returns.py [--control]
Promise: `DELETE /v1/streams/{stream}` with the admin token deletes the stream (docs/ingest-api.md), which an ingest token
cannot do or undo by an upload that was already running (SE-3).
Trigger: the operator deletes a stream while its encoder keeps uploading to the gateway.
Expected: the DELETE is refused, or no edge serves the stream during the next 12 s.
--control stops the encoder before the DELETE.
"""

from suspects_support import *


async def run_scenario(cluster) -> None:
    encoder = CmafEncoder(cluster, encode_track(6 if IS_CONTROL else 22))
    upload = asyncio.create_task(encoder.upload_track())
    await asyncio.sleep(7)
    if IS_CONTROL:
        await upload
        await wait_for_empty_spool(cluster)
    assert (await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8")).is_success, (
        "the stream is not on air before the DELETE"
    )
    response = await Publisher(cluster).send_ingest("", "DELETE")
    deleted_at = get_time()
    log_event(f"DELETE: {response.describe()}")
    await asyncio.sleep(1)
    while response.is_success and get_time() < deleted_at + 12:
        if (await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8", timeout_s=1)).is_success:
            delay_s = get_time() - deleted_at
            await asyncio.sleep(2)
            published, _ = await fetch_published_media(cluster)
            cluster.add_violation(
                "takedown",
                f"master.m3u8 gets 200 again {delay_s:.1f} s after the DELETE, and {len(published)} bytes of media are served",
            )
            break
        await asyncio.sleep(0.2)
    upload.cancel()


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1, has_gateway=True)
