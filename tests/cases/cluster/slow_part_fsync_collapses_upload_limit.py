"""Origins whose part files sync more slowly than their log shed a load that they can carry, and never recover.

Trigger: each fdatasync of a part file takes a further `delay_ms=` (100). `streams=` (50) thin streams are published, and then a watched one.
The leader is paused once, for `pause_s=` (1.0) s. The control has no delay. With `pattern=/ is_random=1`, every file's fdatasync takes 0 to
2 * `delay_ms` instead, at random.
Expected: from 8 s after the pause, no upload is shed, and none of the watched stream waits 3 s. It needs a C compiler.
"""

import subprocess
import time

from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event
from support.large_streams import (
    LiveStream,
    create_stopped_cluster,
    format_cpu_usage,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, PATTERN))
        usleep(IS_RANDOM ? (random() ^ getpid() * 7919) % (2 * MEAN_US + 1) : MEAN_US);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def delay_syncs(cluster) -> None:
    path = cluster.directory / "delay.so"
    options = [
        f"-DMEAN_US={0 if IS_CONTROL else 1000 * get_option('delay_ms', 100)}",
        f"-DIS_RANDOM={get_option('is_random', 0)}",
    ]
    options.append(f'-DPATTERN="{get_option("pattern", "/parts/")}"')
    subprocess.run(
        ["cc", "-shared", "-fPIC", *options, "-xc", "-", "-o", path], input=LIBRARY_SOURCE.encode(), check=True
    )
    cluster.node_environments = {name: {"LD_PRELOAD": str(path)} for name in cluster.origins}


def count_shed_uploads(cluster) -> int:
    return int(sum(cluster.get_metrics(name).get("origin_shed_uploads_total", 0) for name in cluster.origins))


def measure_period(cluster, live: LiveStream, label: str, duration_s: float) -> dict:
    start, ticks, shed_count = get_time(), read_cpu_ticks(), count_shed_uploads(cluster)
    time.sleep(duration_s)
    summary = live.summarize(start) | {"shed_count": count_shed_uploads(cluster) - shed_count}
    summary["upload_count"] = sum(start <= end for _, end in live.uploads)
    log_event(f"{label}: {summary} {format_cpu_usage(ticks)}")
    return summary


def find_bug(cluster) -> str | None:
    delay_syncs(cluster)
    start_until_ready(cluster, cluster.names)
    arguments = ["--stream", "thin", "--stream-count", str(get_option("streams", 50)), "--size-scale", "0.02"]
    cluster.start_process("publish", [BINARY, "publish", *arguments, "--window", "60", *CONFIG_ARGUMENTS])
    time.sleep(4)
    live = LiveStream(cluster, cluster.edges)
    measure_period(cluster, live, "before the pause", 5)
    leader = max(cluster.origins, key=lambda name: cluster.get_metrics(name)["origin_is_leader"])
    cluster.pause_node(leader)
    time.sleep(get_option("pause_s", 1.0))
    cluster.resume_node(leader)
    measure_period(cluster, live, "after the pause", 8)
    summary = measure_period(cluster, live, "later", 8)
    return f"the overload lasts: {summary}" if summary["shed_count"] or summary["max_upload_s"] >= 3 else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
