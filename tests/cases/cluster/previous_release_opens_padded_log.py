"""Release 0.3.0 must open the log and the snapshot of this release, as long as the rules of version 3 apply.

Trigger: two origins of 0.3.0 are upgraded while the third is down. They alone acknowledge parts, and write snapshots with parity and
logs that end in zeros. They then start with 0.3.0 again, beside the third.
Expected: the stream has every acknowledged segment.
"""

import json
import time

from support.deployment import use_previous_release
from support.environment import log_event, require_condition
from support.large_streams import BlockingClient, create_stopped_cluster, fill_streams, start_until_ready
from support.runner import run_case

DURATION_S = 400


def find_bug(cluster) -> str | None:
    upgraded_names, previous_binaries = cluster.origins[:2], dict(cluster.binaries)
    start_until_ready(cluster, cluster.origins)
    for name in cluster.origins:
        cluster.kill_node(name)
    cluster.binaries = {}
    start_until_ready(cluster, upgraded_names)
    fill_streams(cluster, 1, DURATION_S, track_count=1)
    time.sleep(1)
    for name in upgraded_names:
        cluster.kill_node(name)
        directory = cluster.get_data_directory(name) / "log"
        require_condition((directory / "log.v3").read_bytes().endswith(bytes(16)), "the log has no padding")
        require_condition(b"parity.v4" in (directory / "snapshot.v3").read_bytes(), "the snapshot has no parity")
    cluster.binaries = previous_binaries
    start_until_ready(cluster, cluster.origins)
    response = BlockingClient(cluster, cluster.origins[2]).send_request("/v1/streams/filled-1")
    segment_count = json.loads(response.body)["tracks"][0]["next_msn"] if response.is_success else 0
    log_event(f"{segment_count=}")
    return None if segment_count == DURATION_S // 2 else f"only {segment_count} segments remain"


if __name__ == "__main__":
    settings = "[origin]\nsnapshot_log_bytes = 65536\n"
    run_case(find_bug, use_previous_release(create_stopped_cluster(settings=settings)))
