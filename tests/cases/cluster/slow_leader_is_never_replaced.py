"""A leader whose links become slow is never replaced, although the other two origins are a fast quorum.

Promises: P3b ("while any path to the origin exists, playlists trail the live edge by at most 3 parts"), D3, and
docs/origin.md, "any one of them can fail at any time".
Trigger: the one-way delay of the leader's links to the other two origins grows to 0.8 s within 10 s, as it does when
a queue builds up. All other links are fast. --control sets the same delay in one step.
With --rate-cap the kernel limits the leader's links to 10 Mbit/s in one step instead, under a stream of 20 Mbit/s
whose publisher repeats a request at the next origin after 100 ms.
That needs root, `unshare` and `tc`, and runs in a new network namespace. There --control limits a follower.
Expected: the fast pair elects a leader. From 5 s after the change, no viewer is refused and ingest keeps real time.
"""

import asyncio
import sys

from audit_support import (
    LINK_OPEN,
    Publisher,
    get_time,
    log_event,
    require_uninterrupted_playback,
    run_audit,
    start_viewers,
)
from origin_support import IS_CONTROL, enter_network_namespace, run_command

USES_RATE_CAP = "--rate-cap" in sys.argv
FINAL_DELAY_S, STEP_COUNT = 0.8, 200


def cap_link_rate(cluster, target: str) -> None:
    """Gives all links of `target` one class of 10 Mbit/s in each direction."""
    run_command("tc qdisc add dev lo root handle 1: htb default 0")
    for class_id in (1, 2):
        run_command(f"tc class add dev lo parent 1: classid 1:{class_id} htb rate 10mbit")
    for (source, destination), index in cluster.link_indices.items():
        if target in (source, destination):
            for class_id, field in enumerate(("dport", "sport") if source == target else ("sport", "dport"), 1):
                run_command(
                    f"tc filter add dev lo parent 1: protocol ip u32 match ip {field} {cluster.links[index][0]} 0xffff flowid 1:{class_id}"
                )


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=6, part_bytes=140_000) if USES_RATE_CAP else Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    viewers = start_viewers(publisher, cluster.edges, 2)
    await asyncio.sleep(3)
    leader = await cluster.find_leader()
    peers = [name for name in cluster.origins if name != leader]
    if USES_RATE_CAP:
        target = peers[0] if IS_CONTROL else leader
        publisher.origin_order.sort(key=lambda name: name == target)
        cap_link_rate(cluster, target)
    else:
        for step in range(1, STEP_COUNT + 1):
            cluster.set_links([leader], peers, LINK_OPEN, FINAL_DELAY_S * (1 if IS_CONTROL else step / STEP_COUNT))
            await asyncio.sleep(0.05)
    await asyncio.sleep(5)
    start, position = get_time(), publisher.live_positions["v0"]
    await asyncio.sleep(20)
    part_count = publisher.live_positions["v0"] - position
    log_event(
        f"leader before: {leader}; 25 s after the change: {await cluster.find_leader()}; "
        f"ready: {[await cluster.is_ready(name) for name in cluster.origins]}"
    )
    message = f"{part_count} of 60 parts were acknowledged in 20 s; the slowest took {publisher.get_max_acknowledgement_delay_s(start):.2f} s"
    log_event(message)
    if part_count < 54:
        cluster.add_violation("ingest", message)
    if not USES_RATE_CAP:
        require_uninterrupted_playback(cluster, viewers, "from 5 s after the change", start)
    for viewer in viewers:
        viewer.stop()


if __name__ == "__main__":
    if USES_RATE_CAP:
        enter_network_namespace()
    run_audit(run_scenario)
