"""The cost of streams that nobody watches, and the join of their first viewers."""

import re
import time
from argparse import Namespace
from collections.abc import Sequence
from urllib.parse import urljoin

from .cluster import (
    HTTP_PORT_OFFSET,
    INTERNAL_PORT_OFFSET,
    Cluster,
    Node,
    Usage,
    read_socket_bytes,
    summarize_fleet,
)
from .delay import start_proxy

FIRST_PROXY_PORT = 1900
SAMPLE_S = 10
# Longer than a node keeps a stream after its last request.
SETTLING_S = 35
JOIN_COUNT = 20
PREFILL_BATCH_SIZE = 4
THIN_MEDIA = ("--size-scale", 0.0005)


def list_nodes(_: Namespace) -> list[Node]:
    return [
        *(Node(f"origin-{number}", "near") for number in (1, 2, 3)),
        *(Node(f"shield-{number}", "far") for number in (1, 2)),
        Node("edge-1", "far", "a"),
    ]


def measure_phase(cluster: Cluster, label: str, arguments: Namespace) -> Usage:
    """Plays the stream `final`, and returns the edge's usage."""
    url = cluster.format_url("edge-1", "final")
    audience = ["--viewers", arguments.viewers, "--workload", arguments.workload]
    duration = ["--duration", SETTLING_S + SAMPLE_S + 2, "--ramp", 10]
    cluster.start_fleet("fleet", [url], *audience, *duration)
    time.sleep(SETTLING_S)
    shields = cluster.list_names("shield")

    def read_counters() -> tuple[float, float]:
        fetch_counts = (
            cluster.read_metric(origin, "origin_part_fetches_total")
            for origin in cluster.list_names("origin")
        )
        return sum(fetch_counts), read_socket_bytes([cluster.processes["edge-1"].pid])

    before = read_counters()
    edge, shield = cluster.measure_usage([["edge-1"], shields], SAMPLE_S)
    fetch_rate, byte_rate = (
        (end - start) / SAMPLE_S
        for start, end in zip(before, read_counters(), strict=True)
    )
    print(
        f"{label}: edge {edge.cpu_percent:.2f}% of a core, {edge.memory_kib:.0f} KiB,"
        f" {byte_rate / 125:.0f} kbit/s; shield {shield.cpu_percent:.1f}%,"
        f" {shield.memory_kib / 1024:.0f} MiB,"
        f" {fetch_rate / len(shields):.0f} parts/s from the origins"
    )
    print("fleet:", summarize_fleet(cluster.read_report("fleet")))
    return edge


def measure_join_s(cluster: Cluster, stream: str, playlist: str) -> float:
    """Loads two playlists, a section and the 6 newest parts, one after the other."""

    def fetch_file(path: str) -> str:
        text = cluster.fetch_text("edge-1", HTTP_PORT_OFFSET, path)
        if text is None:
            raise RuntimeError(f"the request for {path} failed")
        return text

    start_s, path = time.monotonic(), f"/live/{stream}/{playlist}"
    variant = re.findall(r"^[^#\s].*", fetch_file(path), re.MULTILINE)[0]
    path = urljoin(path, variant)
    text = fetch_file(path)
    sections = re.findall(r'#EXT-X-MAP:URI="([^"]+)"', text)
    parts = re.findall(r'#EXT-X-PART:.*URI="([^"]+)"', text)
    for uri in [sections[-1], *parts[-6:]]:
        fetch_file(urljoin(path, uri))
    return time.monotonic() - start_s


def prefill_streams(cluster: Cluster, names: Sequence[str], prefill_s: int) -> None:
    for start in range(0, len(names), PREFILL_BATCH_SIZE):
        batch = names[start : start + PREFILL_BATCH_SIZE]
        for name in batch:
            options = ["--stream", name, "--prefill", prefill_s, "--duration", 0]
            cluster.start_publisher(name, *options, *THIN_MEDIA)
        for name in batch:
            cluster.read_report(name)


def delay_origins(cluster: Cluster, round_trip_ms: int) -> None:
    """Puts a proxy between the shields and each origin."""
    text = cluster.config_path.read_text()
    for proxy_port, name in enumerate(cluster.list_names("origin"), FIRST_PROXY_PORT):
        port = cluster.ports[name] + INTERNAL_PORT_OFFSET
        start_proxy(proxy_port, port, round_trip_ms / 1000)
        key = f'bind = "127.0.0.1:{port}"'
        text = text.replace(key, f'{key}, advertise = "127.0.0.1:{proxy_port}"')
    cluster.config_path.write_text(text)


def run_benchmark(arguments: Namespace, cluster: Cluster) -> None:
    if arguments.origin_round_trip_ms:
        delay_origins(cluster, arguments.origin_round_trip_ms)
    for role in ("origin", "shield", "edge"):
        cluster.start_nodes(cluster.list_names(role))
    other_count = arguments.count - 1
    prefill_streams(cluster, ["final"], arguments.prefill)
    cluster.start_publisher("final", "--stream", "final", *THIN_MEDIA)
    alone = measure_phase(cluster, "alone", arguments)
    names = [f"other-{index + 1}" for index in range(other_count)]
    prefill_streams(cluster, names, arguments.prefill)
    options = ["--stream", "other", "--stream-count", other_count]
    cluster.start_publisher("other", *options, *THIN_MEDIA)
    beside = measure_phase(cluster, f"beside {other_count}", arguments)
    print(
        f"each unwatched stream: {(beside.memory_kib - alone.memory_kib) / other_count:.1f} KiB,"
        f" {(beside.cpu_percent - alone.cpu_percent) / other_count:.4f}% of a core;"
        f" CPU time beside them: {beside.cpu_percent / alone.cpu_percent:.3f} times"
    )
    for first, playlist in enumerate(("master.m3u8", "dvr.m3u8"), 1):
        numbers = range(first, other_count + 1, 2)[:JOIN_COUNT]
        times_s = sorted(
            measure_join_s(cluster, f"other-{number}", playlist) for number in numbers
        )
        print(
            f"first viewer of {playlist}: median {1000 * times_s[len(times_s) // 2]:.0f} ms,"
            f" maximum {1000 * times_s[-1]:.0f} ms"
        )
