"""Edges that start together stall the viewers of a running edge, and take the shields' memory, in a cluster with many streams.

Promise: a storm of requests neither makes a shield exceed its budget nor stalls healthy edges.
Trigger: `streams=` (1,000) streams of 7 tracks have `duration=` (40) seconds of media. `edges=` (30) edges start at once. They
get the upper 3/7 of the CPUs, so they take no CPU time from the shields and from the running edge, at which one stream is watched.
Expected: the running edge delivers each part within 1 s of its acknowledgement and refuses nothing, and no shield grows by over
`cache_mib` plus 1 GiB. The new edges may take 60 s to become ready. It needs 7 CPUs and 16 GiB of memory.
`--control` has 10 streams.
"""

import os
import time

from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.large_streams import (
    LiveStream,
    create_stopped_cluster,
    fill_streams,
    format_cpu_usage,
    measure_start_s,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case

MAX_GROWTH_MIB = 1024 + 1024


def format_affinity(cpus) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus))]


def find_bug(cluster) -> str | None:
    cpus = sorted(os.sched_getaffinity(0))
    split_index = len(cpus) * 4 // 7
    running_names, cold_edges = cluster.shields + cluster.edges[:1], cluster.edges[1:]
    start_until_ready(cluster, cluster.origins)
    fill_streams(cluster, 10 if IS_CONTROL else get_option("streams", 1000), get_option("duration", 40))
    start_until_ready(cluster, running_names, prefix=format_affinity(cpus[:split_index]))
    live = LiveStream(cluster, cluster.edges[:1])
    time.sleep(4)
    start, ticks = get_time(), read_cpu_ticks()
    memory_mib = [int(cluster.read_peak_memory_mib(name)) for name in cluster.shields]
    ready_s = measure_start_s(cluster, cold_edges, 60, format_affinity(cpus[split_index:]))
    time.sleep(get_option("wait", 3))
    summary = live.summarize(start)
    peak_mib = [int(cluster.read_peak_memory_mib(name)) for name in cluster.shields]
    log_event(
        f"{len(cold_edges)} edges ready after {ready_s} s; shields {memory_mib} -> {peak_mib} MiB; {summary} {format_cpu_usage(ticks)}"
    )
    is_refused = any(error.startswith("edge") for error in summary["errors"])
    has_grown = any(peak - before > MAX_GROWTH_MIB for peak, before in zip(peak_mib, memory_mib))
    is_late = summary["late_count"] > 0
    return (
        f"{is_late=} {is_refused=} {has_grown=} {ready_s=}"
        if is_late or is_refused or has_grown or ready_s is None
        else None
    )


if __name__ == "__main__":
    run_case(
        find_bug,
        create_stopped_cluster(
            edge_count=1 + get_option("edges", 30),
            settings="[origin]\nsnapshot_log_bytes = 67108864\nmax_parts_per_s = 100000\n",
        ),
    )
