"""Disk fault injection and read-back helpers. It builds on audit_support and origin_support. Fault injection needs a C compiler."""

from __future__ import annotations

import asyncio
import subprocess
from pathlib import Path

from audit_support import Cluster

# FAULT_CALL (pread or fdatasync) fails with EIO exactly once per process: at the FAULT_INDEX-th call on a *.parts file.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int call_count;
static int should_fail(const char *call, int descriptor) {
    char link[64], path[4096];
    if (strcmp(call, getenv("FAULT_CALL"))) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, sizeof path);
    if (length < 6 || memcmp(path + length - 6, ".parts", 6)) return 0;
    if (__sync_add_and_fetch(&call_count, 1) != atoi(getenv("FAULT_INDEX"))) return 0;
    fprintf(stderr, "injected EIO into %s\n", call);
    errno = EIO;
    return 1;
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return should_fail("pread", descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}
int fdatasync(int descriptor) {
    return should_fail("fdatasync", descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
"""


def inject_one_disk_error(cluster: Cluster, origins, call: str, call_index: int) -> None:
    """Makes the `call_index`-th `call` on a part file fail with EIO, in the next process of each of `origins`."""
    library_path = cluster.directory / "fault.so"
    if not library_path.exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path)],
            input=FAULT_LIBRARY_SOURCE.encode(),
            check=True,
        )
    for origin in origins:
        cluster.environments[origin] = {
            "LD_PRELOAD": str(library_path),
            "FAULT_CALL": call,
            "FAULT_INDEX": str(call_index),
        }


def list_part_files(cluster: Cluster, origin: str) -> list[Path]:
    return sorted((cluster.get_data_directory(origin) / "parts").glob("*.v3.parts"))


def count_stored_bodies(cluster: Cluster, origin: str, bodies) -> int:
    """Returns how many of `bodies` are in a part file of `origin`."""
    contents = [path.read_bytes() for path in list_part_files(cluster, origin)]
    return sum(any(body in content for content in contents) for body in bodies)


async def count_unfetchable_parts(cluster: Cluster, bodies: dict[str, bytes]) -> int:
    """Returns how many of `bodies` (Location -> bytes) edge-1 does not return in three attempts over at least 3 s."""
    limit = asyncio.Semaphore(64)

    async def is_unfetchable(location: str, body: bytes) -> bool:
        async with limit:
            for _ in range(3):
                if (await cluster.fetch_from_edge("edge-1", location, timeout_s=3)).body == body:
                    return False
                await asyncio.sleep(1.5)
            return True

    return sum(await asyncio.gather(*(is_unfetchable(*item) for item in bodies.items())))
