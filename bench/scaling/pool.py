"""Edges that join and leave a pool while viewers play."""

import json
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Sequence

from .cluster import (
    ADMIN_PORT_OFFSET,
    POOL,
    PORTS_PER_NODE,
    Cluster,
    Node,
    summarize_fleet,
    wait_until,
)
from .edges import STREAM, list_offered_edges, measure_steering_delay

STRANGER_TIMEOUT_S = 5


def list_nodes(arguments: Namespace) -> list[Node]:
    return [
        *(Node(f"origin-{number}", "r0") for number in (1, 2, 3)),
        *(Node(f"shield-{index + 1}", "r0") for index in range(arguments.shields)),
        *(Node(f"edge-{number}", "r0", "a") for number in (1, 2)),
        Node(POOL, "r0", "b"),
    ]


def start_member(cluster: Cluster, number: int, directory_name: str = ".") -> str:
    name, offset = f"{POOL}-{number}", PORTS_PER_NODE * number
    cluster.ports[name] = cluster.ports[POOL] + offset
    config_path = cluster.directory / directory_name / "pools" / POOL / "livetier.toml"
    cluster.start_process(
        name, "node", "--config", config_path, "--name", name, "--port-offset", offset
    )
    return name


def read_shields(cluster: Cluster, edges: Sequence[str]) -> dict[str, list[str]]:
    """Returns the two shields that each edge ranks best."""

    def read_names(edge: str) -> list[str]:
        text = cluster.fetch_text(edge, ADMIN_PORT_OFFSET, "/v1/status") or "{}"
        return [upstream["name"] for upstream in json.loads(text)["upstreams"][:2]]

    return {edge: read_names(edge) for edge in edges}


def measure_join_s(cluster: Cluster, number: int) -> float:
    start_s, name = time.monotonic(), start_member(cluster, number)
    wait_until(
        f"{name} is offered",
        lambda: any(name in list_offered_edges(cluster, "edge-1") for _ in range(20)),
    )
    return time.monotonic() - start_s


def is_stranger_admitted(cluster: Cluster, number: int) -> bool:
    """Starts a member whose certificate is from another authority, and which trusts both."""
    directory = cluster.directory / "stranger"
    cluster.run_init(directory)
    with (directory / "pools" / POOL / "ca.pem").open("a") as file:
        file.write((cluster.directory / "ca.pem").read_text())
    name = start_member(cluster, number, directory.name)
    time.sleep(STRANGER_TIMEOUT_S)
    is_running = cluster.fetch_text(name, ADMIN_PORT_OFFSET, "/healthz") is not None
    if not is_running:
        raise RuntimeError(f"{name} did not start")
    is_ready = cluster.fetch_text(name, ADMIN_PORT_OFFSET, "/readyz") is not None
    return is_ready or any(
        name in list_offered_edges(cluster, "edge-1") for _ in range(200)
    )


def run_benchmark(arguments: Namespace, cluster: Cluster) -> None:
    edges = ["edge-1", "edge-2"]
    for names in (cluster.list_names("origin"), cluster.list_names("shield"), edges):
        cluster.start_nodes(names)
    cluster.start_publisher("publisher", "--stream", STREAM, "--size-scale", 0.0005)
    time.sleep(5)
    urls = [cluster.format_url(edge, STREAM) for edge in edges]
    audience = ["--viewers", 100, "--set", "steering=true"]
    cluster.start_fleet("fleet", urls, *audience, "--duration", 3600, "--ramp", 2)

    early_count = arguments.count // 2
    times_s = [measure_join_s(cluster, number) for number in range(early_count)]
    members = [f"{POOL}-{number}" for number in range(arguments.count)]
    time.sleep(2)
    before = read_shields(cluster, [*edges, *members[:early_count]])
    times_s += [
        measure_join_s(cluster, number)
        for number in range(early_count, arguments.count)
    ]
    time.sleep(2)
    counts = Counter(names[0] for names in read_shields(cluster, members).values())
    times_s.sort()
    print(
        f"{arguments.count} members offered after a median of {times_s[len(times_s) // 2]:.2f} s,"
        f" at most {times_s[-1]:.2f} s; members for each shield: {sorted(counts.values())}"
    )
    delay_s = measure_steering_delay(cluster, "edge-1", members[-1:])
    print(f"a killed member is offered for {delay_s:.2f} s")
    for name in members[early_count:-1]:
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
    after = read_shields(cluster, list(before))
    moved_count = sum(before[edge] != after[edge] for edge in before)
    print(f"{moved_count} of {len(before)} earlier edges have other shields")
    print("a stranger is admitted:", is_stranger_admitted(cluster, arguments.count))
    cluster.processes["fleet"].terminate()
    print("fleet:", summarize_fleet(cluster.read_report("fleet")))
