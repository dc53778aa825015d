"""Plays a real edge from one core, and prints the fleet's CPU time and memory per player."""

import argparse
import json
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from capacity.processes import read_usage, start_process, wait_until
from capacity.settings import LIVETIER, parse_cpus

RAMP_S = 10
STREAM_SIZE_SCALES = {"full": 1.0, "thin": 0.02}


@dataclass(frozen=True)
class Load:
    stream: str
    players: int
    options: tuple[str, ...] = ()


LOADS = {
    "full": Load("full", 2000),
    "match": Load("full", 2000, ("--workload=match",)),
    "thin": Load("thin", 8000, ("--players-per-connection=100",)),
}


def parse_arguments() -> argparse.Namespace:
    cpus = sorted(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(
        prog="bench/fleet/run", formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS), help="loads to play")
    add("--factor", type=float, default=1, help="multiplies the number of players")
    add(
        "--programs",
        nargs="+",
        type=Path,
        default=[LIVETIER],
        help="builds of livetier whose fleets take turns",
    )
    add("--repeats", type=int, default=3, help="measurements of each load and build")
    add("--duration", type=int, default=60, help="seconds measured, an even number")
    add("--fleet-cpu", type=int, default=cpus[0], help="the measured core")
    add(
        "--cluster-cpus", type=parse_cpus, default=cpus[1:], help="cores of the servers"
    )
    add("--base-port", type=int, default=9500, help="the first loopback port")
    return parser.parse_args()


@contextmanager
def serve_streams(arguments: argparse.Namespace, directory: Path) -> Iterator[None]:
    """Runs a cluster with one 2-thread edge, and publishes the streams that the loads use."""
    with ExitStack() as stack:
        up_options = [
            "--no-demo",
            "--shields=1",
            "--edges=1",
            "--edge-threads=2",
            f"--base-port={arguments.base_port}",
        ]
        state_option, log_path = f"--state-dir={directory}", directory / "up.log"
        cluster = stack.enter_context(
            start_process(
                [LIVETIER, "up", state_option, *up_options],
                arguments.cluster_cpus,
                log_path,
            )
        )
        wait_until((directory / "cluster.json").exists, cluster, log_path)
        for stream in {LOADS[name].stream for name in arguments.loads}:
            stack.enter_context(publish_stream(arguments, directory, stream))
        yield


@contextmanager
def publish_stream(
    arguments: argparse.Namespace, directory: Path, stream: str
) -> Iterator[None]:
    options = [
        f"--state-dir={directory}",
        f"--stream={stream}",
        f"--size-scale={STREAM_SIZE_SCALES[stream]}",
    ]
    command, log_path = (
        [LIVETIER, "publish", "--prefill=40", "--window=60", *options],
        directory / f"{stream}.log",
    )
    with start_process(command, arguments.cluster_cpus, log_path) as publisher:
        wait_until(lambda: "live: " in log_path.read_text(), publisher, log_path)
        yield


def measure_load(
    arguments: argparse.Namespace, directory: Path, program: Path, name: str
) -> bool:
    """Prints one measurement, and returns whether every gate held in a valid run."""
    load, log_path = LOADS[name], directory / "fleet.log"
    players = round(load.players * arguments.factor)
    descriptor = json.loads((directory / "cluster.json").read_text())
    edge_url = next(
        node["url"] for node in descriptor["nodes"] if node["role"] == "edge"
    )
    options = [
        f"{edge_url}/live/{load.stream}/master.m3u8",
        f"--ca-certificate={descriptor['ca_certificate']}",
        f"--viewers={players}",
        f"--ramp={RAMP_S}",
        f"--duration={RAMP_S + arguments.duration + 1.5}",
        *load.options,
    ]
    with start_process(
        [program, "fleet", "--json", *options], [arguments.fleet_cpu], log_path
    ) as fleet:
        time.sleep(RAMP_S + 1)
        first = read_usage(fleet.pid)
        time.sleep(arguments.duration)
        last = read_usage(fleet.pid)
        fleet.wait()
    report = json.loads(log_path.with_suffix(".out").read_text())
    values = report["measurements"]
    busy_fraction = (last.cpu_seconds - first.cpu_seconds) / arguments.duration
    print(
        f"{program.name} {name:5} {players:6} players: {report['verdict']:6} {busy_fraction:4.0%} of the core,"
        f" {busy_fraction * 1e6 / 3 / players:5.1f} µs per player and part interval,"
        f" {last.memory_kib / players:4.1f} KiB per player, {values['edge_gbit_per_s']:.1f} Gbit/s,"
        f" {values['edge_requests_per_s']:.0f} requests/s, p99 of part lag {values['lag_p99_ms']:.0f} ms"
        f" and of scheduling lag {values['fleet_lag_p99_ms']:.1f} ms",
        *report["failures"],
        *(
            f"MISSED {gate['metric']}={gate['value']:.1f}"
            for gate in report["gates"]
            if gate["status"] == "failed"
        ),
        flush=True,
    )
    return bool(report["verdict"] == "passed")


def main() -> int:
    arguments = parse_arguments()
    with (
        tempfile.TemporaryDirectory(prefix="livetier-bench-") as name,
        serve_streams(arguments, Path(name)),
    ):
        results = [
            measure_load(arguments, Path(name), program, load)
            for _ in range(arguments.repeats)
            for load in arguments.loads
            for program in arguments.programs
        ]
    return 0 if all(results) else 1


sys.exit(main())
