"""After a short period of packet loss, an edge stays on QUIC although that cannot carry the stream and TCP can.

Promise: while any path exists, playlists trail by at most 3 parts, and parts reach viewers within 1 s of their
acknowledgement.
Trigger: a firewall limits UDP from the shields to 2 Mbit/s, and leaves TCP alone. The stream has 5.8 Mbit/s. TCP then loses
2% of its packets for 5 s, after which it has no loss.
Expected: from 15 s after the loss has ended, viewers get no refusal, and every part within 1.4 s of its acknowledgement.
With --control, the firewall blocks UDP completely.
The script needs root, `unshare` and `nft`, and runs in a network namespace of its own.
"""

import asyncio
import subprocess

from support.environment import IS_CONTROL, get_time, log_event
from support.large_streams import create_stopped_cluster, start_until_ready
from support.namespaces import enter_network_namespace
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import require_uninterrupted_playback, start_viewers, summarize_viewers

LOSS_DURATION_S = 5
RECOVERY_DURATION_S = 15
MEASUREMENT_DURATION_S = 15


def set_firewall_rules(*rules: str) -> None:
    lines = ["add table inet audit", "flush table inet audit"]
    lines += ["add chain inet audit input { type filter hook input priority 0; }"]
    lines += [f"add rule inet audit input {rule}" for rule in rules]
    subprocess.run(["nft", "-f", "-"], input="\n".join([*lines, ""]).encode(), check=True)


async def run_scenario(cluster) -> None:
    ports = "{" + ",".join(str(cluster.ports[shield] + 2) for shield in cluster.shields) + "}"
    udp_rule = f"udp sport {ports} " + ("drop" if IS_CONTROL else "limit rate over 250 kbytes/second drop")
    set_firewall_rules(udp_rule)
    start_until_ready(cluster, cluster.names)
    publisher = Publisher(cluster, part_bytes=80_000)
    await publisher.create_stream()
    publisher.start()
    await asyncio.sleep(2)
    viewers = start_viewers(publisher, ["edge-1"], 6)
    await asyncio.sleep(3)
    summary = summarize_viewers(viewers)
    assert summary["parts"] and not summary["failures"], f"before the loss: {summary}"
    set_firewall_rules(udp_rule, f"tcp sport {ports} numgen random mod 100 < 2 drop")
    await asyncio.sleep(LOSS_DURATION_S)
    set_firewall_rules(udp_rule)
    await asyncio.sleep(RECOVERY_DURATION_S)
    measured_from = get_time()
    await asyncio.sleep(MEASUREMENT_DURATION_S)
    cluster.violations.clear()
    require_uninterrupted_playback(cluster, viewers, f"{RECOVERY_DURATION_S} s after the loss", measured_from)
    log_event(f"changes to QUIC: {(cluster.directory / 'edge-1.log').read_text().count('changed to QUIC')}")
    for viewer in viewers:
        viewer.stop()


if __name__ == "__main__":
    enter_network_namespace("mtu 1500 gso_max_segs 1")
    run_case(run_scenario, create_stopped_cluster())
