"""Runs many encoders under random faults of gateways and origins, and checks every sample against its playlists and recordings.

Usage: ingest_history.py --seed 1 [--duration 70] [--streams 14] [--faults KIND,...] [--setups KIND,...] [--unnamed]
The seed fixes the random choices, but not the timing. The exit status is 1 after a finding. Some findings need a
judgement: for example, media is `unpublished` by design if the stream has passed its time.
"""

import argparse
import asyncio
import itertools
import random

from support.cluster import LINK_OPEN, LINK_RESET, LINK_SILENT
from support.environment import get_time, log_event
from support.gateway import GatewayCluster
from support.ingest_history import Run, Stream
from support.runner import run_case

SETUPS = "single,restart,tee,standby,locked,ladder,dropout,delete,end,tee_restart,durations"
FAULTS = "kill_gateway,pause_gateway,cut_gateway,kill_origin,wipe_origin,pause_leader,kill_origins,pause_origins"
LADDERS = [("hd", "sd", "audio"), ("sd", "audio"), ("hd", "sd", "audio", "audio2"), ("hd", "ld", "audio2"), ("hd",)]


async def drive_stream(stream: Stream, setup: str, rng: random.Random, end_at: float) -> None:
    names = (f"r{index}" for index in itertools.count())
    options = {"upload_mode": rng.choice(["chunked", "chunked", "whole"]), "retry_count": rng.choice([0, 0, 20])}
    options["is_named"] = not ARGUMENTS.unnamed
    gateways = rng.sample(stream.cluster.gateways, 2)

    async def send_run(duration_s=1e9, **overrides) -> None:
        run = Run(stream, next(names), **options | {"gateways": (gateways[0],)} | overrides)
        await run.send_media(max(0.7, min(duration_s, end_at - get_time())))

    async def send_runs(create_options, pauses_s=(0, 0.3, 1, 3, 8)) -> None:
        while get_time() < end_at - 6:
            await send_run(
                rng.choice([rng.uniform(0.5, 4), rng.uniform(5, 30), rng.uniform(5, 30)]), **create_options()
            )
            await asyncio.sleep(rng.choice(pauses_s))

    await asyncio.sleep(rng.uniform(0, 4))
    if setup in ("single", "tee"):
        await send_run(gateways=tuple(gateways[: 1 + (setup == "tee")]), first_time_s=rng.choice([0, 1000.5]))
    elif setup == "restart":
        await send_runs(lambda: {"width": rng.choice([320, 640]), "gateways": (rng.choice([gateways[0], *gateways]),)})
    elif setup == "tee_restart":
        await send_runs(lambda: {"width": rng.choice([320, 640]), "gateways": tuple(gateways)})
    elif setup == "durations":
        await send_runs(
            lambda: {"segment_s": rng.choice([1, 2, 4, 6]), "fragment_scale": rng.choice([0.1, 0.6, 1, 1.5, 6])}
        )
    elif setup == "ladder":
        await send_runs(lambda: {"tracks": rng.choice(LADDERS)})
    elif setup in ("standby", "locked"):
        await asyncio.gather(
            *(
                send_runs(lambda name=name: {"gateways": (name,), "is_locked": setup == "locked"}, (1, 3, 8))
                for name in gateways
            )
        )
    elif setup == "dropout":
        starts_s = [rng.uniform(0, 20), rng.uniform(25, 45)]
        await send_run(
            tracks=LADDERS[2],
            dropouts=tuple(
                (rng.choice(LADDERS[2]), round(start_s), round(start_s + rng.choice([2, 4, 12])))
                for start_s in starts_s
            ),
        )
    else:
        task = asyncio.create_task(send_run(rng.uniform(30, 45)))
        await asyncio.sleep(rng.uniform(10, 35))
        sent_at = get_time()
        request = ("", "DELETE", "admin") if setup == "delete" else ("/end", "POST", "ingest")
        for origin in itertools.cycle(stream.cluster.origins):
            response = await stream.cluster.send_to_origin(
                f"/v1/streams/{stream.name}{request[0]}", *request[1:], origin
            )
            if response.status not in (0, 503):
                break
            await asyncio.sleep(0.3)
        stream.note = f"{setup} from {sent_at:.1f} to {get_time():.1f}: {response.status}"
        if setup == "delete" and response.is_success:
            stream.checked_runs = []
        await task
        if setup == "delete" and get_time() < end_at - 8:
            await asyncio.sleep(rng.choice([0.2, 2]))
            await send_run()
            stream.checked_runs = stream.runs[response.is_success :]


async def inject_faults(cluster, kinds: str, rng: random.Random, end_at: float) -> None:
    await asyncio.sleep(rng.uniform(1, 8))
    while kinds and get_time() < end_at - 10:
        kind, duration_s = rng.choice(kinds.split(",")), rng.choice([0.1, 1, 3, 5, 9, 14])
        count = rng.choice([2, 3]) if kind.endswith("origins") else 1
        names = rng.sample(cluster.gateways if "gateway" in kind else cluster.origins, count)
        names = [await cluster.find_leader()] if "leader" in kind else names
        log_event(f"FAULT {kind} {names} for {duration_s} s")
        if kind == "cut_gateway":
            cluster.set_links(names, cluster.origins, rng.choice([LINK_SILENT, LINK_RESET]))
        for name in names * (kind != "cut_gateway"):
            cluster.pause_node(name) if "pause" in kind else cluster.kill_node(name, is_quiet=True)
            if "wipe" in kind:
                cluster.wipe_disk(name)
        await asyncio.sleep(duration_s)
        cluster.set_links(names, cluster.origins, LINK_OPEN)
        for name in names * (kind != "cut_gateway"):
            cluster.resume_node(name) if "pause" in kind else cluster.start_node(name)
        if "wipe" in kind:
            await cluster.wait_until_ready(names, 30)
        await asyncio.sleep(rng.choice([0.5, 3, 6, 10]))


async def run_scenario(cluster) -> None:
    setups, end_at = ARGUMENTS.setups.split(","), get_time() + ARGUMENTS.duration
    streams = [Stream(cluster, f"{setups[index % len(setups)]}-{index}") for index in range(ARGUMENTS.streams)]
    watchers = [asyncio.create_task(stream.watch_playlists()) for stream in streams]
    await asyncio.gather(
        inject_faults(cluster, ARGUMENTS.faults, random.Random(ARGUMENTS.seed), end_at),
        *(
            drive_stream(stream, stream.name.split("-")[0], random.Random(f"{ARGUMENTS.seed}{stream.name}"), end_at)
            for stream in streams
        ),
    )
    await check_streams(cluster, streams, watchers)


async def check_streams(cluster, streams: list[Stream], watchers: list, check_media=None) -> None:
    await asyncio.gather(*(upload for stream in streams for upload in stream.uploads))
    if not await cluster.wait_until_drained():
        cluster.add_violation("spool", "a spool is not empty 30 s after the last upload")
    await asyncio.sleep(8)
    for watcher in watchers:
        if watcher.done():
            watcher.result()
        watcher.cancel()
    for stream in streams:
        await stream.check_history(stream.checked_runs)
        if check_media:
            check_media(stream, await stream.list_directories())
        print(f"{stream.name} {stream.note}\n{stream.format_report()}")
        (cluster.directory / f"{stream.name}.requests").write_text("\n".join(stream.events))
        cluster.violations += stream.findings
    for name in cluster.names:
        if "panicked" in (cluster.directory / f"{name}.log").read_text():
            cluster.add_violation("panic", name)
    log_event(f"{dict(cluster.counts)} in {cluster.directory}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=70)
    parser.add_argument("--streams", type=int, default=14)
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--setups", default=SETUPS)
    parser.add_argument("--unnamed", action="store_true")
    ARGUMENTS = parser.parse_args()
    run_case(run_scenario, GatewayCluster(gateway_count=2, has_gateway_proxies=True))
