"""Runs the documented ffmpeg commands under the faults of ingest_history.py, and checks every sample.

Usage: ingest_history_ffmpeg.py --seed 1 [--duration 70] [--faults KIND,...]
A proxy records each request and its reply. Seeded noise makes every sample unique. Each published period is also decoded.
"""

import argparse
import asyncio
import itertools
import random
import re
import signal
import subprocess

from ingest_history import FAULTS, check_streams, inject_faults
from support.environment import BASE_PORT, HOST, get_time, log_event
from support.gateway import GatewayCluster
from support.ingest_history import Run, Stream, parse_samples
from support.runner import run_case

DASH_OPTIONS = (
    "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 "
    "-format_options movflags=+cmaf+frag_discont -method PUT -ignore_io_errors 1"
)
VIDEO_OPTIONS = "-c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -g 60 -sc_threshold 0 -b:v 60k"
PROXY_PORT = BASE_PORT + 99
runs_by_label: dict[str, Run] = {}


async def forward_request(reader, writer) -> None:
    """Forwards one chunked request to the gateways of the run that the path's first component names."""
    upstreams, body, parsed_count, samples = [], b"", 0, []
    try:
        head = await reader.readuntil(b"\r\n\r\n")
        label, path = re.match(rb"\w+ /([^/]+)(\S+)", head).groups()
        run, name = (
            runs_by_label[label.decode()],
            re.search(rb"stream\d|hd|sd|audio|manifest", path.rpartition(b"/x/")[2]),
        )
        track = name[0].decode()
        for gateway in run.gateways:
            try:
                upstreams.append(await asyncio.open_connection(HOST, run.stream.cluster.get_gateway_port(gateway)))
                upstreams[-1][1].write(head.replace(b"/" + label, b"", 1).replace(b"/x/", b"/", 1))
            except OSError:
                run.statuses["0"] += 1
        while True:
            line = await reader.readuntil(b"\r\n")
            chunk = await reader.readexactly(int(line, 16) + 2)
            for _, upstream in upstreams:
                if not upstream.is_closing():
                    upstream.write(line + chunk)
            body += chunk[:-2]
            if b"init" in path:
                run.inits[track] = body
            elif path.endswith(b"m4s"):
                for sample in parse_samples(body)[parsed_count:]:
                    run.started_at = run.started_at or get_time() - 0.35
                    run.add_sample(track, sample)
                    samples.append(sample)
                parsed_count = len(samples)
            if len(chunk) == 2:
                break
        for upstream_reader, _ in upstreams:
            try:
                reply = await asyncio.wait_for(upstream_reader.read(4096), 40)
            except (OSError, TimeoutError):
                reply = b""
            status = reply[9:12].decode() + b"".join(re.findall(rb'"reason": ?"(\w+)"', reply)).decode()
            run.statuses[status or "0"] += 1
            run.stream.events.append(f"{get_time():.2f} {run.name} {path.decode()} {status}")
            for sample in samples:
                sample.is_confirmed |= status == "200"
    except (OSError, EOFError):
        pass
    finally:
        for other in [writer, *(upstream for _, upstream in upstreams)]:
            other.close()


def start_encoder(run: Run, seed: int, video_options: str) -> subprocess.Popen:
    """A named run uses one output for each track. An unnamed one uses the single output that release 0.2.0 documents."""
    label = f"{run.stream.name}.{run.name}"
    runs_by_label[label] = run
    run.stream.runs.append(run)
    url = f"http://{HOST}:{PROXY_PORT}/{label}/v1/cmaf/{run.stream.name}{f'/run={run.name}' * run.is_named}/x"
    source = f"testsrc2=s=64x36:r=30,noise=alls=60:allf=t:all_seed={seed}[out0];anoisesrc=r=48000:seed={seed}[out1]"
    command = f"ffmpeg -v fatal -nostdin -re -f lavfi -i {source}".split()
    authorization = ["-http_opts", f"headers='Authorization: Bearer {run.stream.cluster.tokens['ingest']}'"]
    video = f"{VIDEO_OPTIONS} {video_options}"
    if run.is_named:
        outputs = {
            "hd": f"-map 0:v {video} -s {run.width}x36",
            "sd": f"-map 0:v {video} -s 48x28",
            "audio": "-map 0:a -c:a aac",
        }
        for track, options in outputs.items():
            command += f"{options} {DASH_OPTIONS} -avoid_negative_ts disabled -init_seg_name init.mp4 -media_seg_name $Number$.m4s".split()
            command += [*authorization, f"{url}/{track}/manifest.mpd"]
    else:
        command += f"-map 0:v -map 0:v -s:v:0 {run.width}x36 -s:v:1 48x28 {video} -map 0:a -c:a aac {DASH_OPTIONS} -avoid_negative_ts make_non_negative".split()
        command += [*authorization, f"{url}/manifest.mpd"]
    process = subprocess.Popen(command)
    run.stream.cluster.helper_processes.append(process)
    return process


async def drive_stream(stream: Stream, rng: random.Random, end_at: float) -> None:
    setup, naming = stream.name.split("-")
    names, gateways = (f"r{index}" for index in itertools.count()), rng.sample(stream.cluster.gateways, 2)
    video_options = rng.choice(["", "-bf 2"])

    async def send_runs(destinations: tuple) -> None:
        while get_time() < end_at - 6:
            run = Run(stream, next(names), destinations, is_named=naming == "named", width=rng.choice([64, 64, 96]))
            process = start_encoder(run, rng.randrange(1 << 30), video_options)
            await asyncio.sleep(min(rng.uniform(6, 30), end_at - get_time()))
            if rng.random() < 0.4 and get_time() < end_at - 15:
                pause_s = rng.choice([1, 4, 8])
                log_event(f"FAULT pause_encoder {stream.name}/{run.name} for {pause_s} s")
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(pause_s)
                process.send_signal(signal.SIGCONT)
                await asyncio.sleep(7)
            process.send_signal(rng.choice([signal.SIGKILL, signal.SIGTERM]))
            await asyncio.sleep(rng.choice([0, 1, 5]))

    groups = {"restart": [gateways[:1]], "tee": [gateways], "standby": [gateways[:1], gateways[1:]]}[setup]
    await asyncio.gather(*(send_runs(tuple(group)) for group in groups))


def decode_periods(stream: Stream, directories: dict[str, str]) -> None:
    for track, segments in stream.timelines.items():
        for _, period in itertools.groupby(segments, lambda segment: (segment.discontinuity, segment.is_gap)):
            if period := [segment for segment in period if segment.uri and not segment.is_gap]:
                uris = [period[0].init_uri, *(segment.uri for segment in period)]
                data = b"".join(stream.bodies.get(directories[track] + uri, b"") for uri in uris)
                result = subprocess.run(
                    ["ffmpeg", "-v", "error", "-threads", "1", "-i", "-", "-f", "null", "-"],
                    input=data,
                    capture_output=True,
                    check=False,
                )
                if result.stderr:
                    stream.add_finding("decoder error", f"{track} msn={period[0].msn}: {result.stderr[:150]}")


async def run_scenario(cluster) -> None:
    await asyncio.start_server(forward_request, HOST, PROXY_PORT)
    end_at = get_time() + ARGUMENTS.duration
    streams = [
        Stream(cluster, f"{setup}-{naming}")
        for setup in ("restart", "tee", "standby")
        for naming in ("named", "unnamed")
    ]
    watchers = [asyncio.create_task(stream.watch_playlists()) for stream in streams]
    await asyncio.gather(
        inject_faults(cluster, ARGUMENTS.faults, random.Random(ARGUMENTS.seed), end_at),
        *(drive_stream(stream, random.Random(f"{ARGUMENTS.seed}{stream.name}"), end_at) for stream in streams),
    )
    await check_streams(cluster, streams, watchers, decode_periods)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=70)
    parser.add_argument("--faults", default=FAULTS)
    ARGUMENTS = parser.parse_args()
    run_case(run_scenario, GatewayCluster(gateway_count=2, has_gateway_proxies=True))
