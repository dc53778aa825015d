"""An edge's own hedges overload a link that can carry the ladder, and it never recovers from a short delay.

Promise: P3b (a slow link that can carry the ladder is a path), PB-4 and D3.
Trigger: parts last 1 s, the ladder has 8 Mbit/s, and the edge has one link of 11 Mbit/s to two shields. The edge is
paused once for 1 s. (Without the pause, the collapse begins by itself in some runs.)
The link is a kernel token bucket with a queue of 30 ms. The script runs in a network namespace of its own, and needs
`unshare`, `ip` and `tc`.
Expected: from 12 s after the pause on, blocking reloads get 200.
With --control the cluster has one shield, so the edge cannot hedge.
"""

from audit_support import *
from delivery_support import *

LINK_MBIT_PER_S = 11
PART_BYTES = {"v0": 150_000, "v1": 300_000, "v2": 550_000}
PART_COUNT = 36
PAUSED_STEP, FIRST_CHECKED_STEP = 3, 16


def run_command(command: str) -> str:
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def shape_shield_responses(cluster) -> None:
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:10 htb rate 10gbit burst 1m quantum 60000")
    run_command(f"tc qdisc add dev lo parent 1:10 handle 10: tbf rate {LINK_MBIT_PER_S}mbit burst 32k latency 30ms")
    for shield in cluster.shields:
        run_command(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {cluster.ports[shield] + 2} 0xffff flowid 1:10"
        )


async def run_scenario(cluster) -> None:
    run_command("ip link set lo mtu 1500 gso_max_size 16000 up")
    await cluster.start(excluded_names=["edge-1"])
    # The edge connects to the shields directly, without the proxies.
    (cluster.directory / "edge-1.toml").write_text(
        (cluster.directory / "livetier.toml").read_text() + "\n[edge]\nthreads = 1\n"
    )
    shape_shield_responses(cluster)
    cluster.start_node("edge-1")
    assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
    writer = StreamWriter(cluster, "final", list(PART_BYTES), part_target_s=1)
    await writer.create_stream()
    reloads, started_at = [], get_time()
    for step in range(PART_COUNT):
        msn, part = divmod(step, 2)
        if step == PAUSED_STEP:
            cluster.pause_node("edge-1")
            asyncio.get_running_loop().call_later(1, cluster.resume_node, "edge-1")
        await asyncio.gather(
            *(writer.put_part(track, msn, part, 2, random.randbytes(length)) for track, length in PART_BYTES.items())
        )
        path = f"{writer.get_track_path('v2')}live.m3u8?_HLS_msn={msn}&_HLS_part={part}"
        reloads.append(asyncio.create_task(cluster.fetch_from_edge("edge-1", path)))
        await asyncio.sleep(started_at + step + 1 - get_time())
    responses = (await asyncio.gather(*reloads))[FIRST_CHECKED_STEP:]
    refusal_count = sum(response.status != 200 for response in responses)
    link_bytes = int(re.search(r"Sent (\d+)", run_command("tc -s class show dev lo classid 1:10"))[1])
    metrics, media_bytes = await cluster.get_metrics("edge-1"), PART_COUNT * sum(PART_BYTES.values())
    summary = (
        f"{refusal_count} of the last {len(responses)} reloads were refused; with {metrics['relay_hedges_total']:.0f} hedges, the link carried "
        f"{link_bytes / media_bytes:.2f} times the media, and the edge kept {metrics['relay_fetched_bytes_total'] / media_bytes:.2f} times"
    )
    cluster.add_violation("refusal", summary) if refusal_count > 2 else log_event(summary)


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "-rn", "true"]).returncode:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.argv, "--in-namespace"])
    run_audit(run_scenario, start_cluster=False, shield_count=1 if IS_CONTROL else 2, edge_count=1)
