"""Over HTTPS and a link with a round trip, the segments of ffmpeg's HLS muxer are cut off without any fault.

Promise: a gateway on another host takes ffmpeg's uploads at `https://HOST:8410`, and every frame is published
(docs/encoders.md).
Trigger: the `https` listener sends TLS 1.3 session tickets after the handshake. ffmpeg has written a whole segment and closed its socket
before they arrive, so its kernel answers them with a reset, and discards the bytes that it has not sent yet.
The link is a TUN device with `rtt_ms` (20) and no loss, which needs root. `muxer=dash` selects the documented DASH output instead of HLS, and passes.
Expected: all frames are published.
--control: the same upload goes over the same link to the `http` listener.
"""

import asyncio
import fcntl
import os
import re
import struct
import subprocess

from support.environment import BASE_PORT, HOST, IS_CONTROL, get_option, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.namespaces import enter_network_namespace
from support.published import count_published_samples
from support.runner import run_case

DURATION_S = 12
SUBNET = f"198.18.{BASE_PORT // 200 % 256}"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


class RemoteGatewayCluster(GatewayCluster):
    """The gateway's `https` and `http` listeners accept connections on every address."""

    def write_node_configurations(self) -> None:
        super().write_node_configurations()
        path = self.get_config_path("gateway-1")
        text = path.read_text()
        for port in self.ports["gateway-1"], self.ports["gateway-1"] + 1:
            text = text.replace(f'bind = "{HOST}:{port}"', f'bind = "0.0.0.0:{port}", advertise = "{HOST}:{port}"')
        path.write_text(text)


def start_delayed_link(delay_s: float) -> None:
    """Each packet to SUBNET.2 returns after `delay_s` with its addresses swapped, so it reaches this host."""
    name, loop = f"delay{BASE_PORT}", asyncio.get_running_loop()
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    subprocess.run(["ip", "address", "add", f"{SUBNET}.1/24", "dev", name], check=True)
    subprocess.run(["ip", "link", "set", name, "up", "txqueuelen", "10000"], check=True)

    def reflect_packet() -> None:
        packet = os.read(device, 65536)
        if packet[0] >> 4 == 4:
            loop.call_later(delay_s, os.write, device, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    loop.add_reader(device, reflect_packet)


def format_output(url: str, token: str, track: str) -> list[str]:
    if get_option("muxer", "hls") == "hls":
        options = f"-f hls -hls_segment_type fmp4 -hls_time 2 -method PUT -hls_segment_filename {url}/{track}/%d.m4s"
        return [*options.split(), "-headers", f"Authorization: Bearer {token}\r\n", f"{url}/{track}/index.m3u8"]
    options = f"{UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts"
    return [*options.split(), f"headers='Authorization: Bearer {token}'", f"{url}/{track}/manifest.mpd"]


async def run_scenario(cluster: GatewayCluster) -> None:
    start_delayed_link(get_option("rtt_ms", 20) / 2000)
    scheme, port = ("http", cluster.ports["gateway-1"] + 1) if IS_CONTROL else ("https", cluster.ports["gateway-1"])
    url, token = f"{scheme}://{SUBNET}.2:{port}/v1/cmaf/final/run=a", cluster.tokens["ingest"]
    source = f"testsrc2=s=320x180:r=30:d={DURATION_S}[out0];anoisesrc=r=48000:d={DURATION_S}[out1]"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source}".split()
    command += f"-map 0:v {FIXED_GOP} -b:v {get_option('kbps', 145)}k".split() + format_output(url, token, "video")
    command += ["-map", "0:a", "-c:a", "aac", "-b:a", "128k"] + format_output(url, token, "audio")
    await wait_for_exit(cluster.start_process("ffmpeg", command))
    await asyncio.sleep(4)
    for track, expected_count in ("video", DURATION_S * 30), ("audio", DURATION_S * 48000 // 1024):
        try:
            sample_count = await count_published_samples(cluster, track)
        except RuntimeError:
            sample_count = 0
        if sample_count < expected_count:
            cluster.add_violation(
                "lost frames", f"{track}: {sample_count} of {expected_count} are published over {scheme}"
            )
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    causes = re.findall(r'"cause":"(.*?)"', (cluster.directory / "gateway-1.log").read_text())
    log_event(f"first causes: {causes[:2]}")


if __name__ == "__main__":
    enter_network_namespace("")
    run_case(run_scenario, RemoteGatewayCluster())
