"""One media connection goes silent for good, as after the loss of one NAT, firewall or ECMP flow.

Usage: silent_media_connection.py {live,bulk} [OBSERVATION_S] [{proxy,kernel}]
The connection from edge-1 to shield-1 is dropped, and 5 s later shield-2 is killed. shield-1 is healthy and
accepts new connections, so edge-1 has a path. `kernel` drops the packets with a routing rule in place of the
proxy, so that nothing acknowledges them. It refuses to run outside a private network namespace:
    unshare -n sh -c 'ip link set lo up; python3 silent_media_connection.py live 60 kernel'
"""

import asyncio
import re
import subprocess
import sys

from audit_support import *


def count_received_bytes(port: int) -> dict[int, int]:
    """Returns the bytes received by each client socket that is connected to `port`, by local port."""
    text = subprocess.run(["ss", "-tniHO", "dst", f"{HOST}:{port}"], capture_output=True, text=True, check=True).stdout
    return {
        int(local_port): int(count)
        for local_port, count in re.findall(rf"{HOST}:(\d+) +{HOST}:\d+ .*?bytes_received:(\d+)", text)
    }


async def drop_packets_of_live_connection(cluster) -> None:
    links = subprocess.run(
        ["ip", "-o", "link", "show", "up"], capture_output=True, text=True, check=True
    ).stdout.splitlines()
    assert len(links) == 1, "expected a private network namespace in which only lo is up"
    port = cluster.links[cluster.link_indices["edge-1", "shield-1"]][0]
    cluster.pause_node("shield-2")
    await asyncio.sleep(1)
    before = count_received_bytes(port)
    await asyncio.sleep(1)
    after = count_received_bytes(port)
    cluster.resume_node("shield-2")
    local_port = max(before, key=lambda key: after[key] - before[key])
    subprocess.run(["ip", "rule", "add", "pref", "100", "lookup", "local"], check=True)
    subprocess.run(["ip", "rule", "del", "pref", "0"], check=True)
    for field in ("sport", "dport"):
        subprocess.run(f"ip rule add pref 10 ipproto tcp {field} {local_port} blackhole".split(), check=True)
    subprocess.run(["ip", "route", "flush", "cache"], check=True)
    log_event(f"dropping the packets of {HOST}:{local_port} -> {port}")


async def run_scenario(cluster) -> None:
    connection, observation_s, method = sys.argv[1:] + ["live", "60", "proxy"][len(sys.argv) - 1 :]
    publisher = Publisher(cluster)
    await publisher.create_stream()
    await publisher.prefill_history(100)
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 3, playlist_name="dvr.m3u8", retry_delay_s=1)
    await asyncio.sleep(2)
    if method == "kernel":
        await drop_packets_of_live_connection(cluster)
    else:
        cluster.drop_connections(["edge-1"], ["shield-1"], {"live": 2, "bulk": 4}[connection])
    await asyncio.sleep(5)
    killed_at = get_time()
    cluster.kill_node("shield-2")
    await asyncio.sleep(float(observation_s))
    require_uninterrupted_playback(cluster, viewers, f"{observation_s} s after the kill", killed_at + 2)
    await read_back_parts(publisher, "edge-1", sample_count=16)
    metrics = await cluster.get_metrics("edge-1")
    log_event(
        f"edge-1: readyz={await cluster.is_ready('edge-1')} relay_fresh={metrics['relay_fresh']} "
        f"healthy_upstreams={metrics['relay_healthy_upstreams']} warnings={metrics['warnings']}"
    )
    log_event(
        f"edge-2, also behind shield-1: {(await cluster.fetch_from_edge('edge-2', publisher.get_track_path('v0') + 'live.m3u8')).describe()}"
    )


if __name__ == "__main__":
    run_audit(run_scenario)
