"""Switchable disk faults for one node, and a rewind audience. It builds on audit_support and origin_support, and needs a C compiler."""

from __future__ import annotations

import asyncio
import subprocess
from dataclasses import dataclass

from audit_support import Cluster, get_time
from origin_support import Stream

# While the file FAULT_PATH contains "CALLS DELAY_MS PATTERN", the CALLS (r: pread, s: fdatasync) on files whose path
# contains PATTERN are delayed by DELAY_MS, or until FAULT_PATH is removed. A DELAY_MS of -1 gives EIO.
FAULT_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int apply_fault(char call, int descriptor) {
    char link[64], path[4096] = {0}, calls[8], pattern[64];
    int delay_ms;
    FILE *file = fopen(getenv("FAULT_PATH"), "r");
    if (!file) return 0;
    int field_count = fscanf(file, "%7s %d %63s", calls, &delay_ms, pattern);
    fclose(file);
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (field_count != 3 || !strchr(calls, call) || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, pattern)) return 0;
    if (delay_ms < 0) return errno = EIO;
    for (; delay_ms > 0 && !access(getenv("FAULT_PATH"), F_OK); delay_ms -= 100) usleep(1000 * (delay_ms < 100 ? delay_ms : 100));
    return 0;
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return apply_fault('r', descriptor) ? -1 : syscall(SYS_pread64, descriptor, buffer, length, offset);
}
int fdatasync(int descriptor) {
    return apply_fault('s', descriptor) ? -1 : syscall(SYS_fdatasync, descriptor);
}
"""
RETRY_ALLOWANCE_S = 3.0


def install_fault_library(cluster: Cluster, names: list[str]) -> None:
    """Must precede the start of the nodes `names`. The library has no effect before start_disk_fault."""
    library_path = cluster.directory / "disk_fault.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(library_path)], input=FAULT_LIBRARY_SOURCE.encode(), check=True
    )
    for name in names:
        cluster.environments[name] = {
            "LD_PRELOAD": str(library_path),
            "FAULT_PATH": str(cluster.directory / f"{name}.fault"),
        }


def start_disk_fault(cluster: Cluster, name: str, calls: str, delay_ms: int, path_pattern: str) -> None:
    (cluster.directory / f"{name}.fault").write_text(f"{calls} {delay_ms} {path_pattern}\n")


@dataclass
class RewindResult:
    attempt_count: int
    is_delivered: bool


async def fetch_old_segments(
    cluster: Cluster, stream: Stream, edge: str, msns: range, segments_per_s: float
) -> list[RewindResult]:
    """Requests each of `msns` once, and repeats a failed request until an attempt that began after RETRY_ALLOWANCE_S has failed."""
    bodies = list(stream.bodies.values())

    async def fetch_segment(index: int, msn: int) -> RewindResult:
        await asyncio.sleep(index / segments_per_s)
        deadline, result = get_time() + RETRY_ALLOWANCE_S, RewindResult(0, False)
        while True:
            response = await cluster.fetch_from_edge(edge, f"{stream.get_track_path()}s{msn}.m4s")
            result.attempt_count += 1
            result.is_delivered = response.is_success and response.body == b"".join(bodies[6 * msn : 6 * msn + 6])
            if result.is_delivered or response.sent_at > deadline:
                return result
            await asyncio.sleep(0.3)

    return await asyncio.gather(*(fetch_segment(index, msn) for index, msn in enumerate(msns)))
