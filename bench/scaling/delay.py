"""A TCP proxy that adds a round trip. It models no congestion window."""

import asyncio
import contextlib
import threading
import time


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        with contextlib.closing(writer):
            while (item := await chunks.get())[1]:
                await asyncio.sleep(item[0] - time.monotonic())
                writer.write(item[1])

    task = asyncio.create_task(write_chunks())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(1 << 20):
            chunks.put_nowait((time.monotonic() + delay_s, chunk))
    chunks.put_nowait((0, b""))
    await task


def start_proxy(listen_port: int, target_port: int, round_trip_s: float) -> None:
    """Serves on a thread that ends with the process."""

    async def serve_client(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            target = await asyncio.open_connection("127.0.0.1", target_port)
            await asyncio.gather(
                forward_bytes(reader, target[1], round_trip_s / 2),
                forward_bytes(target[0], writer, round_trip_s / 2),
            )

    async def serve_clients() -> None:
        server = await asyncio.start_server(serve_client, "127.0.0.1", listen_port)
        await server.serve_forever()

    threading.Thread(target=asyncio.run, args=[serve_clients()], daemon=True).start()
