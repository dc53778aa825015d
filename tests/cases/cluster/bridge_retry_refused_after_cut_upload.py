"""After a connection reset inside an upload, the bridge's repeated request gets 409 `run_reused`, and video is lost up to a key frame.

Trigger: a proxy between the bridge and its gateway resets the connection inside a video fragment, every 4.5 s. The bridge
reconnects at once, and repeats the request.
Expected: every frame is published, without a discontinuity.
--control: the proxy resets nothing.
"""

import asyncio
import contextlib

from support.bridge import BRIDGE_PORT, Bridge
from support.environment import HOST, IS_CONTROL, get_time, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case

DURATION_S, RESET_INTERVAL_S, PROXY_PORT = 20, 4.5, BRIDGE_PORT + 1
# More than a section and one TLS record, and less than a video fragment.
CUT_BYTES = 24_000


async def run_scenario(cluster: GatewayCluster) -> None:
    reset_at = [float("inf")]

    async def relay_connection(reader, writer) -> None:
        upstream_reader, upstream = await asyncio.open_connection(HOST, cluster.ports["gateway-1"])
        burst_bytes = 0

        async def forward_replies() -> None:
            nonlocal burst_bytes
            with contextlib.suppress(OSError):
                while data := await upstream_reader.read(65536):
                    burst_bytes = 0
                    writer.write(data)

        replies = asyncio.create_task(forward_replies())
        with contextlib.suppress(OSError):
            while data := await reader.read(4096):
                upstream.write(data)
                burst_bytes += len(data)
                if CUT_BYTES <= burst_bytes < CUT_BYTES + 4096 and get_time() > reset_at[0]:
                    reset_at[0] = get_time() + RESET_INTERVAL_S
                    log_event("resetting the connection")
                    await asyncio.sleep(0.1)
                    break
        replies.cancel()
        writer.transport.abort()
        upstream.transport.abort()

    await asyncio.start_server(relay_connection, HOST, PROXY_PORT)
    binding = f'bind = "{HOST}:{cluster.ports["gateway-1"]}"'
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace(binding, f'{binding}, advertise = "{HOST}:{PROXY_PORT}"'))
    await encode_source(cluster, "source.flv", DURATION_S, options="-vf noise=alls=60:allf=t -b:v 1500k")
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    if not IS_CONTROL:
        reset_at[0] = get_time() + RESET_INTERVAL_S
    await bridge.send_file("source.flv")
    await bridge.wait_for_log(r"run \S+ has (ended|failed)")
    await cluster.wait_until_drained()
    log_event(f"the bridge's errors: {[line[28:330] for line in bridge.list_problems() if 'ERROR' in line][:2]}")
    if (frame_count := await count_published_samples(cluster, "video")) < 30 * DURATION_S:
        cluster.add_violation("lost", f"{frame_count} of {30 * DURATION_S} frames are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
