"""Fills a cluster with many or long streams, and times one live stream beside them. All functions block."""

import collections
import http.client
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .client import Response, require_success
from .cluster import Cluster
from .environment import HOST, get_time, require_condition
from .ingest import describe_track
from .publisher import format_part_query


def create_stopped_cluster(**options) -> Cluster:
    """Returns a cluster without proxies, in which the case starts each node."""
    cluster = Cluster(**{"edge_count": 1} | options, has_proxies=False)
    cluster.stopped_names = cluster.names
    return cluster


def measure_start_s(cluster: Cluster, names, timeout_s=30.0, prefix=()) -> float | None:
    """Starts the nodes `names`. Returns the time until all are ready, or None after `timeout_s`."""
    for name in names:
        cluster.start_node(name, prefix=prefix)
    started_at, pending_names = get_time(), list(names)
    while pending_names and get_time() < started_at + timeout_s:
        if cluster.send_to_admin(pending_names[0], "/readyz", 2).status == 200:
            pending_names.pop(0)
        else:
            time.sleep(0.05)
    return None if pending_names else round(get_time() - started_at, 2)


def start_until_ready(cluster: Cluster, names, timeout_s=30.0, prefix=()) -> float:
    duration_s = measure_start_s(cluster, names, timeout_s, prefix)
    require_condition(duration_s is not None, f"nodes={names} are not ready after {timeout_s} s")
    return duration_s


def read_cpu_ticks() -> tuple[int, int, int]:
    """Returns the idle, steal and total ticks of the CPUs in this process's affinity mask."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    lines = Path("/proc/stat").read_text().splitlines()
    rows = [list(map(int, line.split()[1:9])) for line in lines if line.split()[0] in names]
    return sum(row[3] + row[4] for row in rows), sum(row[7] for row in rows), sum(map(sum, rows))


def format_cpu_usage(before: tuple[int, int, int]) -> str:
    idle, steal, total = (after - start for after, start in zip(read_cpu_ticks(), before))
    return f"idle={100 * idle / max(total, 1):.0f}% steal={100 * steal / max(total, 1):.1f}%"


class BlockingClient:
    """One persistent connection to the `http` listener of the node `name`. A transport error gives status 0."""

    def __init__(self, cluster: Cluster, name: str, timeout_s=10.0) -> None:
        self.connection = http.client.HTTPConnection(HOST, cluster.ports[name] + 1, timeout=timeout_s)
        self.headers = {} if name in cluster.edges else {"Authorization": f"Bearer {cluster.tokens['ingest']}"}

    def send_request(self, path: str, method="GET", body=None) -> Response:
        try:
            self.connection.request(method, path, body, self.headers)
            reply = self.connection.getresponse()
            return Response(
                reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read(), True
            )
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return Response(body=repr(error).encode())


def send_with_retries(client: BlockingClient, path: str, method: str, body: bytes) -> Response:
    deadline = get_time() + 40
    while (response := client.send_request(path, method, body)).status in (0, 503) and get_time() < deadline:
        time.sleep(0.05)
    return require_success(response, f"{method} {path}")


def create_video_stream(client: BlockingClient, name: str, track_count=1, window_s=7200) -> None:
    tracks = [describe_track(f"v{index}") for index in range(track_count)]
    definition = {
        "target_duration_s": 2,
        "part_target_s": 0.334,
        "segment_duration_us": 2_000_000,
        "window_s": window_s,
        "tracks": tracks,
    }
    send_with_retries(client, f"/v1/streams/{name}", "PUT", json.dumps(definition).encode())
    for track in tracks:
        send_with_retries(client, f"/v1/streams/{name}/tracks/{track['name']}/init", "PUT", os.urandom(700))


def fill_streams(cluster: Cluster, stream_count: int, duration_s: int, track_count=7, window_s=7200) -> None:
    """Writes `duration_s` of 8-byte parts into each stream, in batches. All parts have the same bytes."""
    batch_part_count, part_count = 252, 3 * duration_s

    def fill_stream(index: int) -> None:
        client, name = BlockingClient(cluster, cluster.origins[index % 3]), f"filled-{index + 1}"
        create_video_stream(client, name, track_count, window_s)
        clients = [client] + [BlockingClient(cluster, cluster.origins[0]) for _ in range(1, 12 // stream_count)]

        def post_batches(first_track: int, body: bytes) -> None:
            for track in range(first_track, track_count, len(clients)):
                send_with_retries(clients[first_track], f"/v1/streams/{name}/tracks/v{track}/parts", "POST", body)

        for start in range(0, part_count, batch_part_count):
            heads = [
                f"{format_part_query(position)} 8\n".encode()
                for position in range(start, min(part_count, start + batch_part_count))
            ]
            body = b"".join(head + bytes(8) for head in heads)
            with ThreadPoolExecutor(len(clients)) as executor:
                list(executor.map(post_batches, range(len(clients)), [body] * len(clients)))

    with ThreadPoolExecutor(12) as executor:
        list(executor.map(fill_stream, range(stream_count)))


class LiveStream:
    """Uploads one track in real time, and follows it with blocking reloads and part requests at `edges`."""

    def __init__(self, cluster: Cluster, edges=(), name="watched", part_bytes=2000) -> None:
        self.cluster, self.name, self.part_bytes, self.is_running = cluster, name, part_bytes, True
        self.uploads: list[tuple[float, float]] = []  # (start, acknowledgement) by position
        self.bodies: list[bytes] = []
        self.locations: list[str] = []
        self.deliveries: list[tuple[str, int, float]] = []  # (edge, position, time)
        self.errors: list[tuple[float, str, str]] = []  # (time, node, description)
        create_video_stream(BlockingClient(cluster, cluster.origins[0]), name)
        threading.Thread(target=self.upload_parts, daemon=True).start()
        time.sleep(2.5)
        for edge in edges:
            self.start_viewer(edge)

    def start_viewer(self, edge: str) -> None:
        threading.Thread(target=self.watch_parts, args=(edge,), daemon=True).start()

    def upload_parts(self) -> None:
        clients, index, first_at = (
            [BlockingClient(self.cluster, name, timeout_s=1.0) for name in self.cluster.origins],
            0,
            get_time(),
        )
        while self.is_running:
            position = len(self.uploads)
            time.sleep(max(0, first_at + position / 3 - get_time()))
            body, started_at = os.urandom(self.part_bytes), get_time()
            path = f"/v1/streams/{self.name}/tracks/v0/parts/{format_part_query(position)}"
            while (reply := clients[index % 3].send_request(path, "PUT", body)).status // 100 != 2 and self.is_running:
                if reply.status:
                    self.errors.append((get_time(), "upload", f"{reply.status} {reply.body[:60].decode().strip()}"))
                index += 1
                time.sleep(0.02)
            self.bodies.append(body)
            self.locations.append(reply.headers.get("location"))
            self.uploads.append((started_at, get_time()))

    def watch_parts(self, edge: str) -> None:
        client, playlist, position = BlockingClient(self.cluster, edge), None, len(self.uploads)
        while self.is_running:
            if playlist is None:
                reply = client.send_request(f"/live/{self.name}/master.m3u8")
                if reply.status == 200:
                    link = next(line for line in reply.body.decode().splitlines() if line and line[0] != "#")
                    playlist, position = link if link[0] == "/" else f"/live/{self.name}/{link}", len(self.uploads)
                    continue
            else:
                query = (
                    f"{'&' if '?' in playlist else '?'}_HLS_msn={position // 6}&_HLS_part={position % 6}&_HLS_skip=YES"
                )
                if (reply := client.send_request(playlist + query)).status == 200:
                    while len(self.uploads) <= position and self.is_running:
                        time.sleep(0.005)
                    if self.is_running and (reply := client.send_request(self.locations[position])).status == 200:
                        if reply.body != self.bodies[position]:
                            self.errors.append((get_time(), edge, "wrong bytes"))
                        self.deliveries.append((edge, position, get_time()))
                        position += 1
                        continue
            self.errors.append((get_time(), edge, f"{reply.status} {reply.body[:40].decode(errors='replace').strip()}"))
            time.sleep(0.1)

    def summarize(self, start: float) -> dict:
        """Describes the time since `start`. A part that is still awaited counts with its wait so far."""
        now, uploads = get_time(), list(self.uploads)
        upload_times = [end - begin for begin, end in uploads if end >= start] + [now - uploads[-1][1] - 1 / 3]
        deliveries = list(self.deliveries)
        lags = [at - uploads[position][1] for _, position, at in deliveries if at >= start and position < len(uploads)]
        for position in {name: position for name, position, _ in deliveries}.values():
            lags += [now - uploads[position + 1][1]] if position + 1 < len(uploads) else []
        errors = collections.Counter(f"{node} {text}" for at, node, text in self.errors if at >= start)
        return {
            "max_upload_s": round(max(upload_times), 2),
            "max_lag_s": round(max(lags, default=0), 2),
            "late_count": sum(lag > 1 for lag in lags),
            "part_count": len(lags),
            "errors": dict(errors),
        }
