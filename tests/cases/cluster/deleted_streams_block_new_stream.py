"""After 1,024 streams from encoders were deleted within one window, a new stream gets 200 and is never recorded.

Promise: after a 200 the samples can be downloaded, and the limit of 1,024 streams counts those that exist.
Trigger: no fault. Four gateways take 256 short streams each, and each stream is deleted. A fifth gateway then gets a new one.
Expected: the new stream is published, or its requests are refused.
--control: 64 streams on each gateway.
"""

import asyncio

from support.environment import IS_CONTROL, log_event, wait_until
from support.formatted_run import FormattedRun, list_missing
from support.gateway import GatewayCluster
from support.ingest_history import Stream, format_ranges
from support.runner import run_case
from support.scripted_encoder import build_fragment, build_init

STREAM_COUNT = 64 if IS_CONTROL else 256


async def run_scenario(cluster) -> None:
    semaphore = asyncio.Semaphore(96)

    async def create_and_delete(gateway: str, name: str) -> None:
        async def is_deleted() -> bool:
            await asyncio.sleep(0.5)
            return (await cluster.send_to_origin(f"/v1/streams/{name}", "DELETE", "admin")).is_success

        async with semaphore:
            body = build_init("video") + b"".join(
                build_fragment(index * 90_000, 90_000, True, b"x") for index in range(3)
            )
            assert (await cluster.upload_file(f"{name}/run=a", "video.mp4", body, gateway)).is_success
            assert await wait_until(is_deleted, 40), f"stream {name} was not created"

    for gateway in cluster.gateways[:4]:
        await asyncio.gather(*(create_and_delete(gateway, f"{gateway}-{index}") for index in range(STREAM_COUNT)))
        cluster.kill_node(gateway)
    log_event(f"streams: {(await cluster.send_to_origin('/v1/streams', scope='admin')).body[:100]}")
    stream = Stream(cluster, "final")
    run = FormattedRun(stream, "a", ("gateway-5",))
    await run.send_media(10)
    await asyncio.gather(*stream.uploads)
    await asyncio.sleep(8)
    if lost := list_missing(run, "video", await stream.read_recordings()):
        cluster.add_violation("lost", f"{format_ranges(lost)} got 200, and is in no recording")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=5))
