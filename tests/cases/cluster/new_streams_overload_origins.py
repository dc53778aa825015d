"""New streams beyond what the origins' CPUs can carry make a running stream stall.

Promise: a load beyond what the origins can carry gets a clear refusal, and harms no running stream.
Trigger: the three origins share `cpus=` (1) CPUs. One stream is published and watched. `streams=` (500) thin streams of 7 tracks
then start, in groups of 25 that are `interval=` (0) seconds apart. `scale=` (0.02) is their size, and `part_bytes=` (2000) that of
the watched parts. The control has 25 of them.
Expected: no upload of the watched stream waits for 0.67 s, no part of it is 1 s late, and its viewer gets no error.
"""

import os
import time

from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event, require_condition
from support.large_streams import LiveStream, create_stopped_cluster, start_until_ready
from support.runner import run_case

GROUP_STREAM_COUNT = 25
MAX_UPLOAD_S = 0.67


def pin_to(cpus: list[int]) -> tuple[str, ...]:
    return ("taskset", "-c", ",".join(map(str, cpus)))


def find_bug(cluster) -> str | None:
    cpus, origin_cpu_count = sorted(os.sched_getaffinity(0)), get_option("cpus", 1)
    require_condition(len(cpus) >= origin_cpu_count + 2, f"too few {cpus=}")
    os.sched_setaffinity(0, cpus[-1:])
    start_until_ready(cluster, cluster.origins, prefix=pin_to(cpus[:origin_cpu_count]))
    start_until_ready(cluster, cluster.shields + cluster.edges)
    live = LiveStream(cluster, cluster.edges, part_bytes=get_option("part_bytes", 2000))
    time.sleep(3)
    start = get_time()
    for group in range(1 if IS_CONTROL else get_option("streams", 500) // GROUP_STREAM_COUNT):
        arguments = ["--stream", f"thin-{group}", "--stream-count", str(GROUP_STREAM_COUNT)]
        arguments += ["--size-scale", str(get_option("scale", 0.02)), "--window", "60", *CONFIG_ARGUMENTS]
        cluster.start_process(f"publish-{group}", [*pin_to(cpus[origin_cpu_count:-1]), BINARY, "publish", *arguments])
        time.sleep(get_option("interval", 0.0))
    time.sleep(get_option("duration", 30))
    summary = live.summarize(start)
    shed_count = sum(cluster.get_metrics(name)["origin_shed_uploads_total"] for name in cluster.origins)
    acknowledged_count = sum(start <= end for _, end in live.uploads)
    log_event(f"{summary} {acknowledged_count=} {shed_count=:.0f}")
    is_harmed = summary["errors"] or summary["late_count"] or summary["max_upload_s"] >= MAX_UPLOAD_S
    return f"the watched stream is harmed: {summary}" if is_harmed else None


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
