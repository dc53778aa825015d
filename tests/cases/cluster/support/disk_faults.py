"""Slow reads from a node's disk. It needs a C compiler."""

import subprocess
from pathlib import Path

from .deployment import Deployment

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (!access(getenv("FAULT_PATH"), F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, PATTERN))
        usleep(1000 * DELAY_MS);
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
"""


def delay_reads(deployment: Deployment, name: str, delay_ms: int, path_pattern: str) -> Path:
    """From the next start of the node `name`, delays each `pread` of a file whose path contains `path_pattern`.

    Returns a file whose removal ends the fault.
    """
    library_path, fault_path = deployment.directory / f"{name}.so", deployment.directory / f"{name}.fault"
    command = ["cc", "-shared", "-fPIC", f"-DDELAY_MS={delay_ms}", f'-DPATTERN="{path_pattern}"', "-xc", "-"]
    subprocess.run([*command, "-o", library_path], input=LIBRARY_SOURCE.encode(), check=True)
    deployment.node_environments[name] = {"LD_PRELOAD": str(library_path), "FAULT_PATH": str(fault_path)}
    fault_path.touch()
    return fault_path
