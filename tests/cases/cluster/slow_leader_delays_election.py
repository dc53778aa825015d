"""When the leader's outgoing link becomes too slow, the other two origins wait seconds before they elect one of them.

Promise: P4a (no upload waits 3 s while two origins are reachable), P3b, and a leader with slow links is replaced.
Trigger: under a steady load, everything that the leader sends to the other origins passes one token bucket of
`kbit_per_s` with a queue of 200 ms, for 12 s. The link between the other two is intact. The script needs root, and
runs in a network namespace of its own.
Expected: no upload waits 3 s. With --control, a follower's link is limited instead.
"""

import asyncio

from support.cluster import REPLICATION_OFFSET, Cluster
from support.environment import IS_CONTROL, get_option, get_time, log_event
from support.namespaces import enter_network_namespace, run_traffic_control
from support.publisher import Publisher
from support.runner import run_case

KBIT_PER_S = get_option("kbit_per_s", 1000)
ROUND_COUNT = get_option("round_count", 4)
FAULT_DURATION_S = 12


def limit_outgoing_rate(cluster, name: str) -> None:
    run_traffic_control("qdisc add dev lo root handle 1: htb")
    run_traffic_control("class add dev lo parent 1: classid 1:1 htb rate 10gbit quantum 1500")
    run_traffic_control(f"qdisc add dev lo parent 1:1 tbf rate {KBIT_PER_S}kbit burst 16k latency 200ms")
    matches = [f"dport {cluster.proxy_ports[name, peer]}" for peer in cluster.origins if peer != name]
    for match in [*matches, f"sport {cluster.ports[name] + REPLICATION_OFFSET}"]:
        run_traffic_control(f"filter add dev lo parent 1: protocol ip u32 match ip {match} 0xffff flowid 1:1")


async def run_scenario(cluster) -> None:
    publishers = [Publisher(cluster, f"channel{index}", track_count=4, part_bytes=2000) for index in range(6)]
    for publisher in publishers:
        await publisher.create_stream()
        publisher.start()
    for _ in range(ROUND_COUNT):
        await asyncio.sleep(5)
        leader = await cluster.find_leader()
        name = next(origin for origin in cluster.origins if (origin == leader) != IS_CONTROL)
        for publisher in publishers:
            publisher.origin_order.sort(key=lambda origin: origin != name)
        await asyncio.sleep(1)
        started_at = get_time()
        limit_outgoing_rate(cluster, name)
        try:
            await asyncio.sleep(FAULT_DURATION_S)
        finally:
            run_traffic_control("qdisc del dev lo root")
        delay_s = max(publisher.get_max_acknowledgement_delay_s(started_at) for publisher in publishers)
        log_event(f"leader={leader} slow={name}: the slowest upload took {delay_s:.2f} s")
        if delay_s >= 3:
            cluster.add_violation("ingest", f"an upload waited {delay_s:.2f} s while two origins had an intact link")


if __name__ == "__main__":
    enter_network_namespace("mtu 1500")
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
