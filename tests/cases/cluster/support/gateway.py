"""A cluster with gateways, and the requests of the cases about ingest."""

import asyncio
import contextlib
import json
import shutil
import subprocess

from .client import Response
from .cluster import Cluster
from .environment import BINARY, HOST, create_run_path, get_time, log_event, wait_until
from .ffmpeg import DASH_OUTPUT, H264_OPTIONS, STREAMING_OPTIONS, start_dash_output


class GatewayCluster(Cluster):
    """Three origins, one shield, one edge and `gateway_count` gateways.

    `small_disks_mib` puts the data directories of those nodes on a tmpfs of that size, which needs root.
    """

    def __init__(self, gateway_count=1, settings="", has_gateway_proxies=False, small_disks_mib=None) -> None:
        super().__init__(1, 1, gateway_count, settings, has_gateway_proxies)
        self.small_disks_mib, self.mounts = small_disks_mib or {}, []

    def write_node_configurations(self) -> None:
        super().write_node_configurations()
        for name, size_mib in self.small_disks_mib.items():
            directory = self.get_data_directory(name)
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
            self.mounts.append(directory)

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_node(name, is_quiet=True)
        for directory in self.mounts:
            subprocess.run(["umount", directory], check=False)
        super().close()

    def fill_disk(self, name: str) -> None:
        directory = self.get_data_directory(name)
        with open(directory / "filler", "wb", buffering=0) as file, contextlib.suppress(OSError):
            file.writelines(bytes(4096) for _ in range(shutil.disk_usage(directory).total // 4096))
        log_event(f"filled the disk of {name}")

    def free_disk(self, name: str) -> None:
        (self.get_data_directory(name) / "filler").unlink(missing_ok=True)

    def get_gateway_port(self, gateway="gateway-1") -> int:
        return self.ports[gateway] + 1

    async def upload_file(
        self, run_path: str, path: str, body: bytes, gateway="gateway-1", token=None, timeout_s=20.0
    ) -> Response:
        """`run_path` is the name of a stream, or a result of `create_run_path`."""
        headers = {"Authorization": f"Bearer {token or self.tokens['ingest']}"}
        return await self.send_once(
            self.get_gateway_port(gateway),
            f"/v1/cmaf/{run_path}/{path}",
            method="PUT",
            body=body,
            headers=headers,
            timeout_s=timeout_s,
        )

    async def get_gateway_counters(self, gateway="gateway-1") -> dict[str, int]:
        metrics = await self.fetch_metrics(gateway)
        return {
            key.removeprefix("gateway_"): int(value)
            for key, value in metrics.items()
            if key.startswith("gateway_") and value
        }

    async def has_ambiguous_refusal(self, stream: str) -> bool:
        """Whether gateway-1 has answered 409 `ambiguous_run`, and has refused a request of `stream`."""
        status = json.loads((await self.send_once(self.ports["gateway-1"] + 4, "/v1/status", timeout_s=2)).body)
        is_refused = any(entry["stream"] == stream and entry["rejected_requests"] for entry in status["encoders"])
        return is_refused and any("ambiguous_run" in name for name in await self.get_gateway_counters())

    async def count_gateway_failures(self, gateway="gateway-1", ignored=("origin_unavailable",)) -> int:
        counters = await self.get_gateway_counters(gateway)
        return sum(
            value
            for key, value in counters.items()
            if key.startswith("failures") and not any(word in key for word in ignored)
        )

    async def wait_until_drained(self, timeout_s=30.0) -> bool:
        """Waits until the spool of every running gateway is empty."""
        deadline = get_time() + timeout_s
        while get_time() < deadline:
            sizes = [
                (await self.get_gateway_counters(name)).get("spool_bytes", 0)
                for name in self.gateways
                if name in self.processes
            ]
            if not any(sizes):
                await asyncio.sleep(1)
                return True
            await asyncio.sleep(0.2)
        return False

    def start_ffmpeg(
        self, stream="final", size="320x180", gateway="gateway-1", options="", is_streaming=True
    ) -> subprocess.Popen:
        """Starts one video rendition and audio. `options` override the output options."""
        arguments = (
            f"-re -f lavfi -i testsrc2=s={size}:r=30[out0];sine=r=48000[out1] -map 0:v {H264_OPTIONS} -g 60 -b:v 300k "
            f"-map 0:a -c:a aac {DASH_OUTPUT} {STREAMING_OPTIONS * is_streaming} {options}"
        )
        log_event(f"starting ffmpeg with size={size} for {gateway}")
        return start_dash_output(self, arguments, create_run_path(stream), gateway)


def run_token_command(cluster, node: str, *arguments):
    command = [BINARY, "token", *arguments, "--config", str(cluster.get_config_path(node)), "--json"]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


async def create_stream_token(cluster, stream: str) -> dict:
    """Creates a token for `stream`, and waits until gateway-1 accepts it."""
    created = run_token_command(cluster, "gateway-1", "create", "--stream", stream)

    async def is_accepted() -> bool:
        return (await cluster.upload_file(stream, "manifest.mpd", b"x", token=created["token"])).status == 200

    assert await wait_until(is_accepted, 5), f"the token of stream={stream} was not accepted"
    return created


async def restart_gateway(cluster, gateway="gateway-1") -> None:
    cluster.kill_node(gateway, is_quiet=True)
    cluster.start_node(gateway)
    assert await cluster.wait_until_ready([gateway]), f"{gateway} is not ready"


async def log_gateway_counters(cluster, gateway="gateway-1") -> None:
    log_event(f"{gateway} counters: {await cluster.get_gateway_counters(gateway)}")


async def upload_chunks(
    cluster: GatewayCluster, path: str, chunks: list[bytes], interval_s: float, run_path="final"
) -> int:
    """Sends one chunked request, with one chunk every `interval_s`. Returns its status, or 0 without a reply."""
    reader, writer = await asyncio.open_connection(HOST, cluster.get_gateway_port())
    start_time = get_time()
    try:
        writer.write(
            f"POST /v1/cmaf/{run_path}/{path} HTTP/1.1\r\nHost: {HOST}\r\nTransfer-Encoding: chunked\r\n"
            f"Authorization: Bearer {cluster.tokens['ingest']}\r\n\r\n".encode()
        )
        for index, chunk in enumerate(chunks):
            await asyncio.sleep(start_time + index * interval_s - get_time())
            writer.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
            await writer.drain()
        writer.write(b"0\r\n\r\n")
        return int((await reader.readuntil(b"\r\n")).split()[1])
    except (OSError, EOFError):
        return 0
    finally:
        writer.close()


def list_gateway_errors(cluster: GatewayCluster) -> list[str]:
    lines = (cluster.directory / "gateway-1.log").read_text().splitlines()
    return [line[line.index("ERROR") :][:260] for line in lines if "ERROR" in line]
