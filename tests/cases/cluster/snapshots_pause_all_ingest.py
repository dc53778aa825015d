"""Each compaction of the log pauses all ingest, for a time that grows with the windows of all streams.

Promise: no viewer stalls without a fault, and no upload waits 3 s while two origins are reachable.
Trigger: `streams=` (70) streams of 7 tracks have full 2-hour windows. 50 thin streams are then published for 36 s, with the
default `origin.snapshot_log_bytes`, beside one track whose uploads are timed.
Expected: no upload waits for 0.67 s, which is a viewer's hold-back of 3 parts less the one that it plays. It needs 4 GiB of disk.
`--control` has 2 full windows.
"""

import time

from support.commands import edit_node_configurations
from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event
from support.large_streams import (
    LiveStream,
    create_stopped_cluster,
    fill_streams,
    format_cpu_usage,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case

MAX_UPLOAD_S = 0.67
FILL_SETTING = "snapshot_log_bytes = 67108864"


def find_bug(cluster) -> str | None:
    start_until_ready(cluster, cluster.origins)
    fill_streams(cluster, 2 if IS_CONTROL else get_option("streams", 70), 7200)
    for name in cluster.origins:
        cluster.kill_node(name)
    edit_node_configurations(cluster, lambda text: text.replace(FILL_SETTING, ""))
    log_event(f"filled; the origins are ready again after {start_until_ready(cluster, cluster.origins, 60)} s")
    arguments = ["publish", "--stream", "thin", "--stream-count", "50", "--size-scale", "0.0005", *CONFIG_ARGUMENTS]
    cluster.start_process("publish", [BINARY, *arguments])
    live = LiveStream(cluster)
    time.sleep(3)
    start, ticks = get_time(), read_cpu_ticks()
    time.sleep(30)
    waits = [
        (round(begin, 1), round(end - begin, 2)) for begin, end in live.uploads if begin >= start and end - begin > 0.3
    ]
    log_event(f"uploads that waited over 0.3 s, as (time, wait): {waits}; {format_cpu_usage(ticks)}")
    return (
        f"an upload has waited for {MAX_UPLOAD_S} s or more"
        if any(wait_s >= MAX_UPLOAD_S for _, wait_s in waits)
        else None
    )


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster(settings=f"[origin]\n{FILL_SETTING}\n"))
