"""A few large initialization sections are proposed again and again, and stop all streams for seconds.

Promises: IN-14 (an initialization section may have 256 KiB), P3b and D3 for the other streams.
Trigger: each origin may send 100 Mbit/s to its peers (`tc` in a new network namespace, which needs root). Beside a
live stream of 0.6 Mbit/s, a publisher sends the 256 KiB initialization sections of 12 tracks at the same time.
That is 3 MiB, which can reach the leader and both followers in 0.8 s. This is done 5 times, through a follower.
Expected: every upload succeeds, and the live stream's acknowledgements stay below 1.5 s.
--control sends the same bytes as 12 concurrent parts.
"""

import asyncio
import random

from audit_support import Publisher, get_time, log_event, run_audit, start_viewers, summarize_viewers
from origin_support import IS_CONTROL, Stream, enter_network_namespace, run_command, send_ingest


def cap_link_rates(cluster) -> None:
    run_command("tc qdisc add dev lo root handle 1: htb default 0")
    for class_id, origin in enumerate(cluster.origins, 1):
        run_command(f"tc class add dev lo parent 1: classid 1:{class_id} htb rate 100mbit")
        for (source, destination), index in cluster.link_indices.items():
            if origin in (source, destination) and {source, destination} <= set(cluster.origins):
                field = "dport" if source == origin else "sport"
                run_command(
                    f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {cluster.links[index][0]} 0xffff flowid 1:{class_id}"
                )


async def run_scenario(cluster) -> None:
    cap_link_rates(cluster)
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    viewers = start_viewers(publisher, cluster.edges, 2)
    await asyncio.sleep(3)
    start = get_time()
    for index in range(5):
        stream = await Stream(cluster, f"other-{index}", [f"v{index}" for index in range(12)]).create()
        leader, burst_start = await cluster.find_leader(), get_time()
        origin = next(name for name in cluster.origins if name != leader)
        suffix = "parts/0/0?duration_us=333333" if IS_CONTROL else "init"
        paths = [f"/v1/streams/{stream.name}/tracks/{track}/{suffix}" for track in stream.tracks]
        responses = await asyncio.gather(
            *(send_ingest(cluster, origin, "PUT", path, random.randbytes(256 << 10)) for path in paths)
        )
        success_count, duration_s = sum(response.is_success for response in responses), get_time() - burst_start
        await asyncio.sleep(7)
        log_event(
            f"{success_count} of 12 uploads succeeded in {duration_s:.2f} s; slowest acknowledgement of the live stream: "
            f"{publisher.get_max_acknowledgement_delay_s(burst_start - 0.4):.2f} s"
        )
    delay_s = publisher.get_max_acknowledgement_delay_s(start - 0.4)
    log_event(
        f"slowest acknowledgement of the live stream: {delay_s:.2f} s; viewers: {summarize_viewers(viewers, start)}"
    )
    if delay_s > 1.5:
        cluster.add_violation("stall", f"a part of the live stream waited {delay_s:.2f} s for its acknowledgement")
    for viewer in viewers:
        viewer.stop()


if __name__ == "__main__":
    enter_network_namespace()
    run_audit(run_scenario, shield_count=2, edge_count=1)
