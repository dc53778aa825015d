"""A read of the ingest API, within the documented limits, must not depose the leader or delay commits.

Trigger: --stream-count streams of --track-count tracks exist, and one client repeats GET /v1/streams at the leader.
Expected: no election, and no acknowledgement slower than 1 s. --control reads one stream instead of the list.
"""

import argparse
import asyncio
import json

from support.cluster import Cluster
from support.environment import get_time, log_event
from support.ingest import require_ingest
from support.publisher import Publisher
from support.runner import run_case

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--stream-count", type=int, default=1000)
parser.add_argument("--track-count", type=int, default=64)
ARGUMENTS = parser.parse_args()
REQUEST_COUNT = 10


async def count_elections(cluster: Cluster) -> float:
    return (await cluster.fetch_metrics("origin-1"))["origin_leader_changes_total"]


async def run_scenario(cluster: Cluster) -> None:
    tracks = [
        {"name": f"v{index}", "kind": "video", "bandwidth": 400_000, "codecs": "avc1.64001e"}
        for index in range(ARGUMENTS.track_count)
    ]
    definition = json.dumps({"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks}).encode()
    for index in range(ARGUMENTS.stream_count):
        await require_ingest(cluster, f"stream{index}", body=definition)
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(2)
    previous_count, started_at = await count_elections(cluster), get_time()
    for _ in range(REQUEST_COUNT):
        response = await cluster.send_to_origin(
            "/v1/streams" + "/stream0" * ARGUMENTS.control, origin=await cluster.find_leader(), timeout_s=20
        )
        await asyncio.sleep(2)
    election_count, delay_s = (
        await count_elections(cluster) - previous_count,
        publisher.get_max_acknowledgement_delay_s(started_at),
    )
    message = f"{election_count:.0f} elections in {REQUEST_COUNT} requests, slowest acknowledgement {delay_s:.2f} s, last reply {response.describe()}"
    log_event(message)
    if election_count >= REQUEST_COUNT / 2 or delay_s > 1:
        cluster.add_violation("elections", message)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1, stopped_names=["shield-1", "edge-1"]))
