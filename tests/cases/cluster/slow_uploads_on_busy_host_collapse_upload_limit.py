"""Origins whose uploads take 200 ms for a reason other than the CPU shed a light load once their host is busy.

Promise: PR72, docs/origin.md, Overload (slow disks and distant peers do not lower the limit).
Trigger: the origins are `round_trip_ms=` (120) apart, and `streams=` (15) thin streams are published before a watched one.
Each origin is then stopped for `stop_ms=` (20) of every 50 ms, as a CPU quota or steal time does. With `hogs=` N, that many busy
processes share their CPUs instead. The control leaves the CPUs alone.
Expected: no upload is shed, and the watched stream falls less than 5 s behind.
"""

import signal
import threading
import time

from support.cluster import Cluster
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event
from support.large_streams import LiveStream, format_cpu_usage, read_cpu_ticks
from support.runner import run_case

PERIOD_S = 0.05


def limit_cpu_time(processes, stop_s: float, end_time: float) -> None:
    while get_time() < end_time:
        for signal_number, duration_s in ((signal.SIGSTOP, stop_s), (signal.SIGCONT, PERIOD_S - stop_s)):
            for process in processes:
                process.send_signal(signal_number)
            time.sleep(duration_s)


def measure_period(cluster, live: LiveStream, label: str, duration_s: float) -> dict:
    def count_shed_uploads() -> int:
        return int(sum(cluster.get_metrics(name)["origin_shed_uploads_total"] for name in cluster.origins))

    start, ticks, shed_count = get_time(), read_cpu_ticks(), count_shed_uploads()
    time.sleep(duration_s)
    summary = {"max_upload_s": live.summarize(start)["max_upload_s"], "shed_count": count_shed_uploads() - shed_count}
    summary["missing_part_count"] = round(3 * (get_time() - start)) - sum(start <= end for _, end in live.uploads)
    log_event(f"{label}: {summary} {format_cpu_usage(ticks)}")
    return summary


def find_bug(cluster) -> str | None:
    cluster.set_links(cluster.origins, cluster.origins, delay_s=get_option("round_trip_ms", 120) / 2000)
    time.sleep(4)
    arguments = ["--stream", "thin", "--stream-count", str(get_option("streams", 15)), "--size-scale", "0.02"]
    cluster.start_process("publish", [BINARY, "publish", *arguments, "--window", "60", *CONFIG_ARGUMENTS])
    time.sleep(4)
    live = LiveStream(cluster)
    measure_period(cluster, live, "before", 5)
    for _ in range(hog_count := get_option("hogs", 0)):
        cluster.start_process("hog", ["sh", "-c", "while :; do :; done"])
    if not IS_CONTROL and not hog_count:
        arguments = (
            [cluster.processes[name] for name in cluster.origins],
            get_option("stop_ms", 20) / 1000,
            get_time() + 16,
        )
        threading.Thread(target=limit_cpu_time, args=arguments, daemon=True).start()
    summary = measure_period(cluster, live, "during", 15)
    time.sleep(1.5)
    return f"a light load is shed: {summary}" if summary["shed_count"] or summary["missing_part_count"] > 15 else None


if __name__ == "__main__":
    run_case(find_bug, Cluster(1, 1))
