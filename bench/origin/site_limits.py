#!/usr/bin/env python3
"""Measures what bounds an acknowledgement: a transfer with its reply, and a synced append.

On one machine:  site_limits.py serve
On another:      site_limits.py measure HOST [--data-directory DIRECTORY]

Each sample follows an idle period, as an upload does. The sizes are a log message, the median part
of the reference stream, and its 7 parts of one instant.
"""

import argparse
import os
import socket
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

SIZES = [200, 60_000, 790_000]
SAMPLE_COUNT = 40
IDLE_S = 0.02


def serve_one_client(port: int) -> None:
    with socket.create_server(("", port)) as server:
        connection, _ = server.accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    buffer = bytearray(max(SIZES))
    while header := connection.recv(4, socket.MSG_WAITALL):
        connection.recv_into(buffer, int.from_bytes(header), socket.MSG_WAITALL)
        connection.sendall(b"\0")


def transfer_bytes(connection: socket.socket, message: bytes) -> None:
    connection.sendall(message)
    connection.recv(1)


def append_bytes(descriptor: int, message: bytes) -> None:
    os.write(descriptor, message)
    os.fdatasync(descriptor)


def measure_median_ms(operation: Callable[[], None]) -> float:
    durations = []
    for _ in range(SAMPLE_COUNT):
        time.sleep(IDLE_S)
        start = time.perf_counter()
        operation()
        durations.append(time.perf_counter() - start)
    return 1000 * statistics.median(durations)


def measure_limits(host: str, port: int, data_directory: Path) -> None:
    with (
        socket.create_connection((host, port)) as connection,
        tempfile.TemporaryFile(dir=data_directory) as file,
    ):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for size in SIZES:
            message = size.to_bytes(4) + os.urandom(size)
            link_ms = measure_median_ms(partial(transfer_bytes, connection, message))
            disk_ms = measure_median_ms(partial(append_bytes, file.fileno(), message))
            print(f"{size} bytes: transfer {link_ms:.2f} ms, append {disk_ms:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("command", choices=["serve", "measure"])
    parser.add_argument("host", nargs="?", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=15490)
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"))
    options = parser.parse_args()
    if options.command == "serve":
        serve_one_client(options.port)
    else:
        measure_limits(options.host, options.port, options.data_directory)


if __name__ == "__main__":
    main()
