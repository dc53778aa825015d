"""A TCP proxy on every link between two nodes, installed through the documented `advertise` key."""

import asyncio
import contextlib
import itertools
import socket
import time
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .cluster import Cluster

LISTENERS = {
    ("origin", "origin"): "replication",
    ("shield", "origin"): "internal",
    ("shield", "shield"): "internal",
    ("edge", "shield"): "internal",
    ("edge", "origin"): "internal",
}

Direction = tuple[str, str]


@dataclass
class Conditions:
    """What happens to the bytes from one node to another, whichever of them connected."""

    silent: bool = False
    reset: bool = False
    delay_s: float = 0.0
    bytes_per_s: float = 0.0


class Network:
    def __init__(self, has_small_buffers: bool = False) -> None:
        """With `has_small_buffers`, a limited rate blocks the server's writes after a few hundred KiB."""
        self._has_small_buffers = has_small_buffers
        self.conditions: defaultdict[Direction, Conditions] = defaultdict(Conditions)
        self.byte_counts: Counter[Direction] = Counter()

    async def install_proxies(self, cluster: Cluster) -> None:
        """Restarts each node with a configuration of its own, in which its peers are proxies."""
        text = (cluster.state_directory / "livetier.toml").read_text()
        entries = {entry["name"]: entry for entry in tomllib.loads(text)["nodes"]}
        configurations = dict.fromkeys(entries, text)
        await cluster.kill_nodes(*cluster.nodes)
        for client, server in itertools.permutations(cluster.nodes, 2):
            if listener := LISTENERS.get((client.role, server.role)):
                address = entries[server.name][listener]["bind"]
                port = await self.start_proxy((client.name, server.name), int(address.rpartition(":")[2]))
                replacement = f'"{address}", advertise = "127.0.0.1:{port}"'
                configurations[client.name] = configurations[client.name].replace(f'"{address}"', replacement)
        for node in cluster.nodes:
            path = Path(cluster.state_directory, f"{node.name}.toml")
            path.write_text(configurations[node.name])
            node.command[node.command.index("--config") + 1] = str(path)
        cluster.start_nodes(*cluster.nodes)
        await cluster.wait_until_ready(*cluster.nodes)

    async def start_proxy(self, direction: Direction, target_port: int) -> int:
        """Forwards a free loopback port to `target_port`, and returns it. `direction` is (client, server)."""
        proxy = await asyncio.start_server(partial(self._relay_connection, direction, target_port), "127.0.0.1", 0)
        return int(proxy.sockets[0].getsockname()[1])

    async def _relay_connection(
        self, direction: Direction, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.ExitStack() as cleanup, contextlib.suppress(OSError, ExceptionGroup, asyncio.CancelledError):
            cleanup.callback(writer.close)
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
            cleanup.callback(server_writer.close)
            if self._has_small_buffers:
                server_writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
            async with asyncio.TaskGroup() as tasks:
                for key, source, sink in ((direction, reader, server_writer), (direction[::-1], server_reader, writer)):
                    queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(1 if self._has_small_buffers else 64)
                    tasks.create_task(self._read_chunks(source, queue))
                    tasks.create_task(self._write_chunks(key, queue, sink))

    async def _read_chunks(self, source: asyncio.StreamReader, queue: asyncio.Queue[tuple[float, bytes]]) -> None:
        while data := await source.read(1 << 15):
            await queue.put((time.time(), data))
        await queue.put((time.time(), b""))

    async def _write_chunks(
        self, direction: Direction, queue: asyncio.Queue[tuple[float, bytes]], sink: asyncio.StreamWriter
    ) -> None:
        conditions = self.conditions[direction]
        while True:
            received, data = await queue.get()
            if conditions.delay_s:
                await asyncio.sleep(received + conditions.delay_s - time.time())
            if conditions.bytes_per_s:
                await asyncio.sleep(len(data) / conditions.bytes_per_s)
            while conditions.silent:
                await asyncio.sleep(0.02)
            if conditions.reset or not data:
                raise ConnectionResetError
            self.byte_counts[direction] += len(data)
            sink.write(data)
            await sink.drain()
