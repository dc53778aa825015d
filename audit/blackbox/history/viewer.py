"""A viewer's connections to the edges. Every attempt enters the history."""

import asyncio
import gzip
import random
import time

from ..cluster import Node
from ..fixture import Case
from .publisher import STALL_TIMEOUT_S
from .record import Clip, Exchange, History

RETRY_DELAY_S = 0.1


class Viewer:
    def __init__(self, case: Case, history: History, stream_name: str, protocol: str, edges: list[Node]) -> None:
        """Each attempt goes to a random one of `edges`."""
        self.history = history
        self.stream_path = f"/live/{stream_name}"
        self.generator = random.Random(case.generator.random())
        self._clients = {edge.name: case.cluster.connect(edge, protocol) for edge in edges}
        for client in self._clients.values():
            client.repeats_refusals = False

    def close(self) -> None:
        for client in self._clients.values():
            client.close()

    async def fetch_once(self, target: str, clip: Clip | None = None, byte_range: str = "") -> Exchange:
        edge, client = self.generator.choice(list(self._clients.items()))
        headers = (
            {"range": byte_range} if byte_range else {"accept-encoding": self.generator.choice(["gzip", "identity"])}
        )
        sent = time.monotonic()
        response = await client.get(target, headers)
        is_compressed = response.succeeded and response.headers.get("content-encoding") == "gzip"
        exchange = Exchange(
            edge=edge,
            protocol=client.protocol,
            target=target,
            byte_range=byte_range,
            clip=clip,
            sent=sent,
            received=time.monotonic(),
            status=response.status,
            complete=response.complete,
            headers=response.headers,
            body=gzip.decompress(response.body) if is_compressed else bytes(response.body),
        )
        self.history.exchanges.append(exchange)
        return exchange

    async def fetch_reply(self, target: str, clip: Clip | None = None, byte_range: str = "") -> Exchange:
        """Repeats the request after a 503 or a transport error, which a fault or a busy machine can cause."""
        deadline = time.monotonic() + STALL_TIMEOUT_S
        while True:
            exchange = await self.fetch_once(target, clip, byte_range)
            if exchange.complete and exchange.status != 503:
                return exchange
            if time.monotonic() > deadline:
                raise TimeoutError(f"no reply after {STALL_TIMEOUT_S} s: {exchange} {exchange.body[:200]!r}")
            await asyncio.sleep(RETRY_DELAY_S)

    async def fetch_document(self, target: str, clip: Clip | None = None) -> str:
        exchange = await self.fetch_reply(target, clip)
        if not exchange.succeeded:
            raise RuntimeError(f"no document: {exchange} {exchange.body[:200]!r}")
        return exchange.text
