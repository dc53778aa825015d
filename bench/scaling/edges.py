"""The cost of an edge among many, and the time until steering avoids a dead one."""

import re
import time
from argparse import Namespace
from collections.abc import Sequence

from .cluster import (
    HTTP_PORT_OFFSET,
    Cluster,
    Node,
    read_socket_bytes,
    summarize_fleet,
)

SHIELD_COUNT = 8
SETTLING_S = 5
SAMPLE_S = 10
OBSERVATION_S = 12
STREAM = "final"
# The cumulative shares of the first two of three regions.
SHIELD_REGION_LIMITS = (0.5, 0.75)
EDGE_REGION_LIMITS = (0.6, 0.85)


def list_nodes(arguments: Namespace) -> list[Node]:
    def select_region(fraction: float, limits: Sequence[float]) -> str:
        return f"r{sum(fraction >= limit for limit in limits)}"

    origins = [Node(f"origin-{number}", "r0") for number in (1, 2, 3)]
    shields = [
        Node(
            f"shield-{index + 1}",
            select_region(index / SHIELD_COUNT, SHIELD_REGION_LIMITS),
        )
        for index in range(SHIELD_COUNT)
    ]
    edges = [
        Node(
            f"edge-{index + 1}",
            select_region(index / arguments.count, EDGE_REGION_LIMITS),
            "ab"[index % 2],
        )
        for index in range(arguments.count)
    ]
    return [*origins, *shields, *edges]


def print_idle_cost(cluster: Cluster, edges: Sequence[str]) -> None:
    pids = [cluster.processes[name].pid for name in edges]
    start_s, start_bytes = time.monotonic(), read_socket_bytes(pids)
    edge, shield = cluster.measure_usage(
        [edges, cluster.list_names("shield")], SAMPLE_S
    )
    duration_s = time.monotonic() - start_s
    kbit_per_s = (read_socket_bytes(pids) - start_bytes) / 125 / duration_s / len(pids)
    print(
        f"idle edge: {edge.cpu_percent:.2f}% of a core, {kbit_per_s:.1f} kbit/s,"
        f" {edge.memory_kib / 1024:.0f} MiB;"
        f" shield: {shield.cpu_percent:.1f}%, {shield.memory_kib / 1024:.0f} MiB"
    )


def list_offered_edges(cluster: Cluster, observer: str) -> set[str]:
    """Returns the edges in the playlist that `observer` gives to a new viewer."""
    path = f"/live/{STREAM}/master.m3u8?steering=true"
    text = cluster.fetch_text(observer, HTTP_PORT_OFFSET, path)
    if text is None:
        raise RuntimeError(f"{observer} did not serve {path}")
    return set(re.findall(r"//([\w-]+)\.[\w.]*localhost", text))


def measure_steering_delay(
    cluster: Cluster, observer: str, victims: Sequence[str]
) -> float:
    """Kills `victims`, and returns the time until `observer` last offers one to a new viewer."""
    killed_at = offered_at = time.monotonic()
    cluster.kill_processes(victims)
    while time.monotonic() < killed_at + OBSERVATION_S:
        if list_offered_edges(cluster, observer).intersection(victims):
            offered_at = time.monotonic()
    return offered_at - killed_at


def run_benchmark(arguments: Namespace, cluster: Cluster) -> None:
    edges = cluster.list_names("edge")[: arguments.running]
    print(f"{arguments.count} edges, of which {len(edges)} run")
    cluster.start_nodes(cluster.list_names("origin"))
    cluster.start_nodes(cluster.list_names("shield"))
    options = ["--stream", STREAM, "--size-scale", 0.0005]
    cluster.start_publisher("prefill", *options, "--prefill", 60, "--duration", 1)
    cluster.read_report("prefill")
    cluster.start_nodes(edges)
    time.sleep(SETTLING_S)
    print_idle_cost(cluster, edges)

    cluster.start_publisher("publisher", *options)
    time.sleep(SETTLING_S)
    urls = [cluster.format_url(edge, STREAM) for edge in edges]
    audience = ["--viewers", arguments.viewers_per_edge * len(edges)]
    cluster.start_fleet("fleet", urls, *audience, "--duration", 25, "--ramp", 8)
    time.sleep(12)
    edge, shield = cluster.measure_usage(
        [edges, cluster.list_names("shield")], SAMPLE_S
    )
    print(
        f"with {arguments.viewers_per_edge} viewers each: edge {edge.cpu_percent:.2f}%,"
        f" shield {shield.cpu_percent:.1f}%"
    )
    print("fleet:", summarize_fleet(cluster.read_report("fleet")))
    for label, victims in (("one edge", edges[:1]), ("a quarter", edges[2::4])):
        delay_s = measure_steering_delay(cluster, edges[1], victims)
        print(f"{label} killed: offered for {delay_s:.2f} s of {OBSERVATION_S}")
