#!/usr/bin/env python3
"""Measures the delay from an encoder to a viewer, and the pause at a failover between gateways.

Usage: bench/ingest.py PROGRAM {delay,kill-encoder,kill-gateway,tee} [--base-port N] [--runs N] [--no-run-name]

The encoder replays ffmpeg's DASH output in real time, so that the time of each fragment is known. The
viewer follows the video playlist with blocking reloads, and downloads each part.
"""

import argparse
import http.client
import itertools
import random
import re
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urljoin

HOST = "127.0.0.1"
NODES = [
    "origin-1",
    "origin-2",
    "origin-3",
    "gateway-1",
    "gateway-2",
    "shield-1",
    "edge-1",
]
FRAGMENT_DURATIONS_S = [10 / 30, 16 * 1024 / 48000]
CLIP_DURATION_S = 40
WARM_UP_S = 7


@dataclass
class Cluster:
    base_port: int
    token: str
    processes: dict[str, subprocess.Popen[bytes]]

    def connect(self, node: str) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(
            HOST, self.base_port + 10 * NODES.index(node) + 1, timeout=10
        )


@dataclass
class Encoder:
    cluster: Cluster
    gateway: str
    prefix: str
    clip: Path
    is_stopped: threading.Event = field(default_factory=threading.Event)
    # By the last bytes of each fragment, which a part keeps.
    sent_times: dict[bytes, float] = field(default_factory=dict)

    def start(self, start_time: float) -> None:
        for track in range(2):
            threading.Thread(
                target=self.send_track, args=(track, start_time), daemon=True
            ).start()

    def send_track(self, track: int, start_time: float) -> None:
        time.sleep(max(0, start_time - time.monotonic()))
        init = self.clip / f"init-stream{track}.m4s"
        with suppress(OSError, http.client.HTTPException):
            self.send_file(init.name, iter([init.read_bytes()]))
            for number, path in enumerate(
                sorted(self.clip.glob(f"chunk-stream{track}-*"))
            ):
                self.send_file(
                    path.name, self.pace_fragments(path, track, start_time + 2 * number)
                )

    def send_file(self, name: str, body: Iterator[bytes]) -> None:
        connection = self.cluster.connect(self.gateway)
        connection.request(
            "PUT",
            self.prefix + name,
            body,
            {"Authorization": f"Bearer {self.cluster.token}"},
        )
        connection.getresponse().read()
        connection.close()

    def pace_fragments(
        self, path: Path, track: int, start_time: float
    ) -> Iterator[bytes]:
        for index, fragment in enumerate(split_fragments(path.read_bytes())):
            due_time = start_time + min(2, (index + 1) * FRAGMENT_DURATIONS_S[track])
            if self.is_stopped.wait(max(0, due_time - time.monotonic())):
                raise ConnectionAbortedError
            self.sent_times[fragment[-64:]] = time.monotonic()
            yield fragment


def split_fragments(data: bytes) -> Iterator[bytes]:
    start = offset = 0
    while offset < len(data):
        is_last_box = data[offset + 4 : offset + 8] == b"mdat"
        offset += int.from_bytes(data[offset : offset + 4])
        if is_last_box:
            yield data[start:offset]
            start = offset


def encode_clip(directory: Path, hue: int) -> Path:
    directory.mkdir()
    source = (
        f"testsrc2=s=640x360:r=30,hue=h={hue}[out0];anoisesrc=r=48000:seed={hue}[out1]"
    )
    options = (
        f"-t {CLIP_DURATION_S} -c:v libx264 -preset ultrafast -tune zerolatency -b:v 3M -g 60 -sc_threshold 0 -c:a aac "
        "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 "
        "-format_options movflags=+cmaf"
    )
    command = [
        "ffmpeg",
        "-v",
        "fatal",
        "-f",
        "lavfi",
        "-i",
        source,
        *options.split(),
        f"{directory}/manifest.mpd",
    ]
    subprocess.run(command, check=True)
    return directory


@contextmanager
def start_cluster(program: Path, base_port: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        lines = [
            f"{node} {node.split('-')[0]} {HOST} base_port={base_port + 10 * index}"
            for index, node in enumerate(NODES)
        ]
        (directory / "hosts").write_text("\n".join(lines) + " provider=a\n")
        arguments = [
            str(program),
            "init",
            "hosts",
            "--data-dir",
            str(directory / "data"),
        ]
        subprocess.run(arguments, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        processes = {}
        for node in NODES:
            arguments = [
                str(program),
                "node",
                "--config",
                "cluster/livetier.toml",
                "--name",
                node,
            ]
            process = subprocess.Popen(
                arguments,
                cwd=directory,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            processes[node] = stack.enter_context(process)
            stack.callback(process.kill)
        time.sleep(4)
        yield Cluster(
            base_port,
            (directory / "cluster/secrets/ingest.token").read_text().strip(),
            processes,
        )


def watch_video(
    cluster: Cluster, end_time: float
) -> tuple[list[tuple[float, bytes]], int]:
    """Returns the arrival time and the last bytes of each part from now on, and the number of discontinuities."""
    connection = cluster.connect("edge-1")

    def fetch(path: str) -> bytes:
        connection.request("GET", path)
        return connection.getresponse().read()

    master_path = "/live/bench/dvr.m3u8"
    path = urljoin(master_path, fetch(master_path).decode().split()[-1])
    arrivals: list[tuple[float, bytes]] = []
    playlist = fetch(path).decode()
    known_uris = set(re.findall(r'EXT-X-PART:.*?URI="(.*?)"', playlist))
    while time.monotonic() < end_time:
        msn, part = (
            playlist.count("#EXTINF"),
            playlist.rsplit("#EXTINF", 1)[-1].count("#EXT-X-PART:"),
        )
        reloaded = fetch(f"{path}?_HLS_msn={msn}&_HLS_part={part}").decode()
        playlist = reloaded if reloaded.startswith("#EXTM3U") else playlist
        for uri in re.findall(r'EXT-X-PART:.*?URI="(.*?)"', playlist):
            if uri not in known_uris:
                known_uris.add(uri)
                body = fetch(urljoin(path, uri))
                arrivals.append((time.monotonic(), body[-64:]))
    return arrivals, playlist.count("#EXT-X-DISCONTINUITY\n")


def run_case(arguments: argparse.Namespace, clips: list[Path]) -> str:
    def create_encoder(gateway: str, index: int) -> Encoder:
        run = "" if arguments.no_run_name else f"run={index}/"
        return Encoder(cluster, gateway, f"/v1/cmaf/bench/{run}", clips[index])

    with start_cluster(arguments.program.resolve(), arguments.base_port) as cluster:
        start_time, active = time.monotonic() + 0.1, create_encoder("gateway-1", 0)
        standby = create_encoder("gateway-2", 0 if arguments.case == "tee" else 1)
        active.start(start_time)
        if arguments.case != "delay":
            standby.start(
                start_time + (0 if arguments.case == "tee" else random.uniform(2, 4))
            )
            kill = (
                active.is_stopped.set
                if arguments.case == "kill-encoder"
                else cluster.processes["gateway-1"].kill
            )
            threading.Timer(WARM_UP_S + random.uniform(3, 5), kill).start()
        time.sleep(WARM_UP_S)
        duration_s = (
            CLIP_DURATION_S - WARM_UP_S - 3 if arguments.case == "delay" else 10
        )
        end_time = time.monotonic() + duration_s
        arrivals, discontinuity_count = watch_video(cluster, end_time)
        for encoder in (active, standby):
            encoder.is_stopped.set()
    if arguments.case == "delay":
        delays_ms = sorted(
            1000 * (arrival - active.sent_times[key]) for arrival, key in arrivals
        )
        return (
            f"parts={len(delays_ms)} median_ms={statistics.median(delays_ms):.1f} "
            f"p90_ms={delays_ms[len(delays_ms) * 9 // 10]:.1f} max_ms={delays_ms[-1]:.1f}"
        )
    times = [*(arrival for arrival, _ in arrivals), end_time]
    pause_s = max(later - earlier for earlier, later in itertools.pairwise(times))
    return (
        f"longest_part_interval_s={pause_s:.2f} discontinuities={discontinuity_count}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument(
        "case", choices=["delay", "kill-encoder", "kill-gateway", "tee"]
    )
    parser.add_argument("--base-port", type=int, default=15400)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument(
        "--no-run-name", action="store_true", help="send to a fixed URL"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        clips = [encode_clip(Path(directory) / str(hue), hue) for hue in (0, 90)]
        for _ in range(arguments.runs):
            print(arguments.case, run_case(arguments, clips), flush=True)


if __name__ == "__main__":
    main()
