"""After a short loss of the quorum, the origins shed uploads, and the publisher's backoff keeps streams stopped for seconds.

Trigger: `streams=` (130) thin streams are published. The two followers are paused for each duration of `pauses=` (seconds).
The control has 5 streams.
Expected: every stream has a new part within 3 s of each resumption.
"""

import json
import time

from support.deployment import CONFIG_ARGUMENTS
from support.environment import BINARY, IS_CONTROL, get_option, get_time, log_event
from support.large_streams import (
    BlockingClient,
    create_stopped_cluster,
    format_cpu_usage,
    read_cpu_ticks,
    start_until_ready,
)
from support.runner import run_case


def read_positions(client: BlockingClient) -> dict:
    while (response := client.send_request("/v1/streams")).status != 200:
        time.sleep(0.05)
    streams = json.loads(response.body)["streams"]
    return {
        (stream["name"], track["name"]): 6 * track["next_msn"] + track["next_part"]
        for stream in streams
        for track in stream["tracks"]
    }


def count_shed_uploads(cluster) -> int:
    return int(sum(cluster.get_metrics(name).get("origin_shed_uploads_total", 0) for name in cluster.origins))


def find_bug(cluster):
    start_until_ready(cluster, cluster.origins)
    arguments = [
        "--stream",
        "thin",
        "--stream-count",
        str(5 if IS_CONTROL else get_option("streams", 130)),
        "--size-scale",
        "0.01",
    ]
    cluster.start_process("publish", [BINARY, "publish", *arguments, "--window", "60", *CONFIG_ARGUMENTS])
    time.sleep(3)
    for pause_s in map(float, get_option("pauses", "3,4,4.5,4.5").split(",")):
        time.sleep(2)
        *followers, leader = sorted(cluster.origins, key=lambda name: cluster.get_metrics(name)["origin_is_leader"])
        client, shed_count = BlockingClient(cluster, leader), count_shed_uploads(cluster)
        positions = read_positions(client)
        for name in followers:
            cluster.pause_node(name)
        time.sleep(pause_s)
        for name in followers:
            cluster.resume_node(name)
        resumed_at, ticks = get_time(), read_cpu_ticks()
        # One part of each track may have been in progress before the pause.
        while (
            any(position <= positions[key] + 2 for key, position in read_positions(client).items())
            and get_time() < resumed_at + 20
        ):
            time.sleep(0.1)
        delay_s, shed_count = get_time() - resumed_at, count_shed_uploads(cluster) - shed_count
        log_event(f"{pause_s=} {delay_s=:.2f} {shed_count=} {format_cpu_usage(ticks)}")
        if delay_s >= 3:
            yield f"a track has no new part for {delay_s:.1f} s after a pause of {pause_s} s"


if __name__ == "__main__":
    run_case(find_bug, create_stopped_cluster())
