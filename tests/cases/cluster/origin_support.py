"""Ingest requests and disk helpers that the origin cases share. It builds on audit_support."""

from __future__ import annotations

import asyncio
import contextlib
import json
import os
import random
import subprocess
import sys
from pathlib import Path

from audit_support import Cluster, Response, get_time

IS_CONTROL = "--control" in sys.argv


async def send_ingest(cluster: Cluster, origin: str, method: str, path: str, body=b"", timeout_s=20.0) -> Response:
    """Sends one request to the `http` listener of `origin`, without a proxy."""
    scope = "admin" if method == "DELETE" or not path.startswith("/v1/streams") else "ingest"
    headers = {"Authorization": f"Bearer {cluster.tokens[scope]}"}
    return await cluster.send_once(
        cluster.ports[origin] + 1, path, method=method, body=body, headers=headers, timeout_s=timeout_s
    )


async def retry_ingest(cluster: Cluster, method: str, path: str, body=b"", origins=None, timeout_s=15.0) -> Response:
    """Repeats the request at the next origin after a 503 or no reply, until `timeout_s` has passed."""
    origins, deadline, attempt_count = origins or cluster.origins, get_time() + timeout_s, 0
    while True:
        response = await send_ingest(cluster, origins[attempt_count % len(origins)], method, path, body, 5.0)
        if (response.is_complete and response.status != 503) or get_time() > deadline:
            return response
        attempt_count += 1
        await asyncio.sleep(0.05)


def require_success(response: Response, description: str) -> Response:
    if not response.is_success:
        raise RuntimeError(f"{description}: {response.describe()}")
    return response


class Stream:
    """One stream with 6 parts per 2 s segment. position = msn * 6 + part. Track names that start with `a` are audio."""

    def __init__(self, cluster: Cluster, name: str, tracks=("v0",), origins=None, **fields) -> None:
        self.cluster, self.name, self.tracks, self.origins, self.fields = cluster, name, list(tracks), origins, fields
        self.positions = dict.fromkeys(self.tracks, 0)
        self.bodies: dict[str, bytes] = {}  # Location -> acknowledged bytes

    async def send_request(self, method: str, suffix: str, body=b"", **options) -> Response:
        return await retry_ingest(
            self.cluster, method, f"/v1/streams/{self.name}{suffix}", body, self.origins, **options
        )

    async def create(self) -> Stream:
        tracks = [
            {
                "name": track,
                "kind": "audio" if track[0] == "a" else "video",
                "bandwidth": 400_000,
                "codecs": "mp4a.40.2" if track[0] == "a" else "avc1.64001e",
            }
            for track in self.tracks
        ]
        definition = {"target_duration_s": 2, "part_target_s": 0.334, "tracks": tracks, **self.fields}
        require_success(await self.send_request("PUT", "", json.dumps(definition).encode()), "stream creation")
        for track in self.tracks:
            require_success(
                await self.send_request("PUT", f"/tracks/{track}/init", random.randbytes(700)), "init upload"
            )
        self.epoch = json.loads(require_success(await self.send_request("GET", ""), "stream state").body)["epoch"]
        return self

    @staticmethod
    def format_part_query(position: int) -> str:
        msn, part = divmod(position, 6)
        return f"{msn}/{part}?duration_us={333_334 if part < 2 else 333_333}&independent={int(part == 0)}&last={int(part == 5)}"

    async def put_part(self, size: int, track="v0", **options) -> Response:
        body = random.randbytes(size)
        response = await self.send_request(
            "PUT", f"/tracks/{track}/parts/{self.format_part_query(self.positions[track])}", body, **options
        )
        if response.is_success:
            self.positions[track] += 1
            self.bodies[response.headers["location"]] = body
        return response

    async def post_batch(self, part_count: int, size: int, track="v0") -> Response:
        bodies = [random.randbytes(size) for _ in range(part_count)]
        lines = [
            f"{self.format_part_query(self.positions[track] + index)} {size}\n".encode() for index in range(part_count)
        ]
        response = await self.send_request(
            "POST", f"/tracks/{track}/parts", b"".join(line + body for line, body in zip(lines, bodies))
        )
        if response.is_success:
            self.positions[track] += part_count
            self.bodies.update(zip(json.loads(response.body)["locations"], bodies))
        return response

    def get_track_path(self, track="v0") -> str:
        return f"/live/{self.name}/{self.epoch}/{track}/"


def measure_part_files(cluster: Cluster, origin: str) -> int:
    """Returns the allocated bytes of the part files of `origin`."""
    total_bytes = 0
    for path in (cluster.get_data_directory(origin) / "parts").glob("*.parts"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


@contextlib.contextmanager
def mount_small_disks(cluster: Cluster, origins, size_mib: int):
    """Mounts a tmpfs of `size_mib` at the data directory of each of `origins`. It needs root."""
    mounted: list[Path] = []
    try:
        for origin in origins:
            path = cluster.get_data_directory(origin)
            path.mkdir(parents=True, exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", str(path)], check=True)
            mounted.append(path)
        yield
    finally:
        for origin in origins:
            cluster.kill_node(origin, is_quiet=True)
        for path in mounted:
            subprocess.run(["umount", str(path)], check=False)


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True, capture_output=True)


def enter_network_namespace() -> None:
    """Runs this script again in a new network namespace, whose loopback device has an MTU of 1500. It needs root."""
    try:
        if "--in-namespace" not in sys.argv:
            run_command("unshare --net true")
            os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
        run_command("ip link set lo up mtu 1500 gso_max_size 1500 gso_max_segs 1")
    except (OSError, subprocess.CalledProcessError) as error:
        print(f"cannot create the network namespace: {error}")
        sys.exit(2)


def list_position_files(cluster, origin: str) -> list[str]:
    links = map(os.path.realpath, Path(f"/proc/{cluster.processes[origin].pid}/fd").iterdir())
    return [link for link in links if link.startswith("/dev/shm/livetier-")]
