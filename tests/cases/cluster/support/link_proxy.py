"""A TCP proxy for two faults that `Cluster.set_links` lacks: a rate that connections share, and single silent ones."""

import asyncio
import collections
import contextlib
import functools
import itertools
import socket
import time

from .cluster import Cluster
from .environment import HOST

CHUNK_BYTES = 16384


class LinkProxy:
    """A value for `Cluster.link_proxies` or `Cluster.network`. All responses share `bytes_per_s`, in turns of 16 KiB."""

    def __init__(self, bytes_per_s=0.0) -> None:
        self.bytes_per_s, self.free_at = bytes_per_s, 0.0
        # For each (source, target), one event for each open connection, oldest first. It is set once that is dropped.
        self.connections: dict[tuple[str, str], list[asyncio.Event]] = collections.defaultdict(list)

    async def start_proxy(self, link: tuple[str, str], target_port: int) -> int:
        server = await asyncio.start_server(functools.partial(self.relay_connection, link, target_port), HOST, 0)
        return server.sockets[0].getsockname()[1]

    def drop_connections(self, sources, targets, mask: int) -> None:
        """Bit N of `mask` silences the Nth working connection of each link for good, as a lost NAT entry does."""
        for link in itertools.product(sources, targets):
            for index, dropped in enumerate([event for event in self.connections[link] if not event.is_set()]):
                if mask >> index & 1:
                    dropped.set()

    async def connect_target(self, port: int):
        if not self.bytes_per_s:
            return await asyncio.open_connection(HOST, port)
        # Small buffers keep the unsent bytes at the sender, as a link with a short queue does.
        connection = socket.socket()
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, CHUNK_BYTES)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, (HOST, port))
        return await asyncio.open_connection(sock=connection, limit=CHUNK_BYTES // 2)

    async def relay_connection(self, link: tuple[str, str], target_port: int, reader, writer) -> None:
        self.connections[link].append(dropped := asyncio.Event())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target_reader, target_writer = await self.connect_target(target_port)
            await asyncio.gather(
                self.forward_bytes(reader, target_writer, dropped, False),
                self.forward_bytes(target_reader, writer, dropped, True),
            )
        self.connections[link].remove(dropped)

    async def forward_bytes(self, reader, writer, dropped: asyncio.Event, is_response: bool) -> None:
        with contextlib.suppress(OSError):
            while data := await reader.read(CHUNK_BYTES):
                if is_response and self.bytes_per_s:
                    # The allowance of 5 ms compensates for the resolution of the timer.
                    self.free_at = max(self.free_at, time.monotonic() - 0.005) + len(data) / self.bytes_per_s
                    await asyncio.sleep(self.free_at - time.monotonic())
                if not dropped.is_set():
                    writer.write(data)
                    await writer.drain()
        if not dropped.is_set():
            writer.close()


def create_limited_edge_cluster(mbit_per_s: float) -> Cluster:
    """Returns a cluster whose only edge is stopped, and reaches both shields through one link of `mbit_per_s`."""
    cluster, proxy = Cluster(edge_count=1, stopped_names=["edge-1"]), LinkProxy(mbit_per_s * 125_000)
    cluster.link_proxies = {("edge-1", shield): proxy for shield in cluster.shields}
    return cluster
