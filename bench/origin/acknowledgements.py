#!/usr/bin/env python3
"""Measures the acknowledgements of three origins in one site, for several programs in turn.

On one machine:        acknowledgements.py prepare PROGRAM DIRECTORY
                       acknowledgements.py run DIRECTORY OUTPUT PROGRAM...
On separate machines:  acknowledgements.py prepare PROGRAM DIRECTORY --hosts HOST HOST HOST
                       acknowledgements.py run DIRECTORY OUTPUT PROGRAM... --member NAME --start-at UNIX_TIME
Then:                  acknowledgements.py report OUTPUT...

The load is that of bench/event: a thin stream and one of real size, with 7 tracks each, in phase. In each
run, a publisher begins at each origin in turn, so a third of them begin at the leader. Separate machines need
a copy of DIRECTORY and the same command, and do not talk to each other. With --trace, the report has the phases.
"""

import argparse
import asyncio
import gzip
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

ORIGINS = ["origin-1", "origin-2", "origin-3"]
PUBLISHER = "publisher"
SIZE_SCALES = {"thin": 0.0005, "real": 1}
MAX_THIN_BYTES = 4000
STARTUP_S = 2
# The first two parts of each track open the congestion windows, and do not count.
WARM_UP_PART_COUNT = 2
PAUSE_S = 0.7

Event = dict[str, Any]


class Acknowledgement(NamedTuple):
    stream_size: str
    receiver: str
    sent_s: float
    duration_ms: float


def prepare_cluster(options: argparse.Namespace) -> None:
    lines = [
        f"{name} origin {host} base_port={options.base_port + 10 * index} bind=0.0.0.0"
        for index, (name, host) in enumerate(zip(ORIGINS, options.hosts))
    ]
    # A configuration needs these two. They are never started.
    lines.append(f"shield-1 shield {options.hosts[0]}")
    lines.append(f"edge-1 edge {options.hosts[0]} provider=a")
    options.directory.mkdir(parents=True)
    host_list = options.directory / "hosts.txt"
    host_list.write_text("\n".join(lines))
    command = [options.program, "init", host_list, "--output-dir", options.directory]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


async def run_origin(
    options: argparse.Namespace, program: Path, name: str, output: Path, end: float
) -> None:
    environment = dict(os.environ)
    if options.trace:
        environment["LIVETIER_LOG"] = "warn,livetier=info,upload_phases=trace"
    with (
        tempfile.TemporaryDirectory(dir=options.data_directory) as directory,
        (output / f"{name}.log").open("wb") as log,
    ):
        # The configuration's paths are relative, so each run gets a new data directory.
        shutil.copytree(options.directory, directory, dirs_exist_ok=True)
        arguments = ["node", f"--config={directory}/livetier.toml", f"--name={name}"]
        process = await asyncio.create_subprocess_exec(
            program, *arguments, stderr=log, env=environment
        )
        try:
            await sleep_until(end)
        finally:
            process.kill()
            await process.wait()


async def run_publisher(
    options: argparse.Namespace, program: Path, output: Path, start: float
) -> None:
    config_path = options.directory / "livetier.toml"
    nodes = tomllib.loads(config_path.read_text())["nodes"]
    listeners = {node["name"]: node.get("https") for node in nodes}
    urls = [f"https://{listeners[name]['advertise']}" for name in ORIGINS]
    for index, receiver in enumerate(ORIGINS):
        await sleep_until(start + index * (options.duration + PAUSE_S))
        processes = [
            await asyncio.create_subprocess_exec(
                program,
                "publish",
                f"--config={config_path}",
                *(f"--origin={url}" for url in urls[index:] + urls[:index]),
                f"--stream={stream_size}_{receiver}",
                f"--size-scale={size_scale}",
                f"--duration={options.duration}",
                f"--output-dir={output}",
                stdout=subprocess.DEVNULL,
            )
            for stream_size, size_scale in SIZE_SCALES.items()
        ]
        for process in processes:
            if status := await process.wait():
                raise SystemExit(f"{program} publish exited with status {status}")


async def run_programs(options: argparse.Namespace) -> None:
    run_s = STARTUP_S + len(ORIGINS) * (options.duration + PAUSE_S) + PAUSE_S
    members = [options.member] if options.member else [*ORIGINS, PUBLISHER]
    for index, program in enumerate(
        map(Path.absolute, options.programs * options.runs)
    ):
        start = options.start_at + index * run_s
        output = options.output / f"{index:02}-{program.name}"
        output.mkdir(parents=True)
        await sleep_until(start)
        await asyncio.gather(
            *(
                run_publisher(options, program, output, start + STARTUP_S)
                if member == PUBLISHER
                else run_origin(
                    options, program, member, output, start + run_s - PAUSE_S / 2
                )
                for member in members
            )
        )


def read_acknowledgements(paths: list[Path]) -> Iterator[Acknowledgement]:
    """A part counts from its `pending` event to the first successful reply, as in `livetier check`."""
    sent_times_us = {}
    for path in paths:
        for event in map(json.loads, gzip.decompress(path.read_bytes()).splitlines()):
            upload = event.get("pending") or event.get("upload")
            if not upload or upload["index"] < WARM_UP_PART_COUNT:
                continue
            key = (upload["stream"], upload["track"], upload["index"])
            if "pending" in event:
                sent_times_us[key] = upload["first_byte_us"]
            elif upload["status"] in (200, 201) and key in sent_times_us:
                sent_us = sent_times_us.pop(key)
                stream_size, receiver = upload["stream"].split("_")
                duration_ms = (upload["reply_us"] - sent_us) / 1000
                yield Acknowledgement(stream_size, receiver, sent_us / 1e6, duration_ms)


def read_log(path: Path) -> list[Event]:
    lines = path.read_text().splitlines()
    return [json.loads(line) for line in lines if line.endswith("}")]


def find_leader(log: list[Event], unix_time: float) -> str | None:
    changes = [
        event["leader"]
        for event in log
        if datetime.fromisoformat(event["timestamp"]).timestamp() <= unix_time
    ]
    return str(changes[-1]) if changes else None


def format_percentiles(durations_ms: list[float]) -> str:
    if len(durations_ms) < 2:
        return "none"
    cuts = statistics.quantiles(durations_ms, n=100, method="inclusive")
    return f"{cuts[49]:.1f} / {cuts[89]:.1f} / {cuts[98]:.1f}"


def report_run(name: str, paths: list[Path]) -> None:
    logs = [read_log(path) for path in paths if path.suffix == ".log"]
    leader_log = [event for event in logs[0] if "leader" in event]
    groups: dict[str, list[float]] = {
        group: [] for group in ["all", *SIZE_SCALES, "leader first", "follower first"]
    }
    for part in read_acknowledgements([path for path in paths if path.suffix == ".gz"]):
        is_leader = part.receiver == find_leader(leader_log, part.sent_s)
        role = "leader first" if is_leader else "follower first"
        for group in ("all", part.stream_size, role):
            groups[group].append(part.duration_ms)
    cells = (f"{group} {format_percentiles(times)}" for group, times in groups.items())
    print(name, f"{len(groups['all'])} parts", *cells, sep=" | ")
    phases = defaultdict(list)
    for event in (event for log in logs for event in log if "duration_us" in event):
        stream_size = "thin" if event["byte_count"] <= MAX_THIN_BYTES else "real"
        phases[event["message"], stream_size].append(event["duration_us"] / 1000)
    for phase in sorted({phase for phase, _ in phases}):
        cells = (
            f"{stream_size} {format_percentiles(phases[phase, stream_size])}"
            for stream_size in SIZE_SCALES
        )
        print(f"    {phase}", *cells, sep=" | ")


def report_runs(options: argparse.Namespace) -> None:
    runs = defaultdict(list)
    for output in options.outputs:
        for path in sorted(output.glob("*/*")):
            runs[path.parent.name].append(path)
    print("p50 / p90 / p99 in ms")
    for name, paths in sorted(runs.items()):
        report_run(name, paths)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare")
    prepare.set_defaults(function=prepare_cluster)
    prepare.add_argument("program", type=Path)
    prepare.add_argument("directory", type=Path)
    prepare.add_argument("--hosts", nargs=3, default=["127.0.0.1"] * 3)
    prepare.add_argument("--base-port", type=int, default=15500)
    run = commands.add_parser("run")
    run.set_defaults(function=lambda options: asyncio.run(run_programs(options)))
    run.add_argument("directory", type=Path)
    run.add_argument("output", type=Path)
    run.add_argument("programs", type=Path, nargs="+")
    run.add_argument("--member", choices=[*ORIGINS, PUBLISHER])
    run.add_argument("--start-at", type=float, default=time.time())
    run.add_argument("--runs", type=int, default=3, help="for each program")
    run.add_argument(
        "--duration", type=float, default=8, help="seconds for each origin in a run"
    )
    run.add_argument("--data-directory", type=Path, default=Path("/var/tmp"))
    run.add_argument("--trace", action="store_true")
    report = commands.add_parser("report")
    report.set_defaults(function=report_runs)
    report.add_argument("outputs", type=Path, nargs="+")
    options = parser.parse_args()
    options.function(options)


if __name__ == "__main__":
    main()
