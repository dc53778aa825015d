"""`livetier bridge`, with ffmpeg as its sender."""

import asyncio
import re
import subprocess

from .deployment import CONFIG_ARGUMENTS
from .environment import BASE_PORT, BINARY, HOST, get_time, log_event, wait_until
from .gateway import GatewayCluster

BRIDGE_PORT = BASE_PORT + 150


class Bridge:
    """Publishes the stream `final`, and listens on BRIDGE_PORT."""

    def __init__(self, cluster: GatewayCluster, scheme: str, *flags: str) -> None:
        self.cluster, self.scheme, self.url = cluster, scheme, f"{scheme}://{HOST}:{BRIDGE_PORT}"
        command = [BINARY, "bridge", *CONFIG_ARGUMENTS, "--stream", "final", "--listen", self.url, *flags]
        self.process = cluster.start_process("bridge", command)

    def read_log(self) -> str:
        return re.sub(r"\x1b\[[0-9;]*m", "", (self.cluster.directory / "bridge.log").read_text(errors="replace"))

    def list_problems(self) -> list[str]:
        return [line for line in self.read_log().splitlines() if re.search(r"\b(WARN|ERROR)\b", line)]

    async def wait_for_log(self, pattern: str, count=1, timeout_s=20.0) -> None:
        if not await wait_until(lambda: len(re.findall(pattern, self.read_log())) >= count, timeout_s):
            raise RuntimeError(f"the bridge's log lacks {count} matches of {pattern!r}: {self.read_log()[-1500:]}")

    async def wait_until_listening(self, count=1) -> None:
        await self.wait_for_log("listening on", count)
        await asyncio.sleep(0.7)

    def start_sender(self, file_name: str, options="", input_options="-re") -> subprocess.Popen:
        """Sends the tracks of `file_name` unchanged with ffmpeg."""
        target = f"-f flv {self.url}/live/key" if self.scheme == "rtmp" else f"-f mpegts {self.url}"
        command = f"ffmpeg -v error -nostdin {input_options} -i {file_name} -map 0 -c copy {options} {target}"
        process = subprocess.Popen(command.split(), cwd=self.cluster.directory)
        self.cluster.helper_processes.append(process)
        log_event(f"sending {file_name} to {self.url}")
        return process

    async def relay_transport_stream(self, file_name: str, duration_s: float) -> None:
        """Sends the bytes of the constant-rate file `file_name` by SRT in real time, without remuxing them."""
        command = (
            "ffmpeg -v error -f data -raw_packet_size 1316 -probesize 32 -i pipe:0 -map 0 -c copy -flush_packets 1"
        )
        process = subprocess.Popen(
            [*command.split(), "-f", "data", f"{self.url}?pkt_size=1316"], stdin=subprocess.PIPE, bufsize=0
        )
        self.cluster.helper_processes.append(process)
        data, start_time = (self.cluster.directory / file_name).read_bytes(), get_time()
        log_event(f"relaying {file_name} to {self.url}")
        for offset in range(0, len(data), 1316):
            await asyncio.sleep(start_time + duration_s * offset / len(data) - get_time())
            process.stdin.write(data[offset : offset + 1316])
        await asyncio.sleep(1)
        process.stdin.close()
        await asyncio.to_thread(process.wait)

    async def send_file(self, file_name: str, options="", input_options="-re") -> int:
        return await asyncio.to_thread(self.start_sender(file_name, options, input_options).wait)
