"""Records publishers and viewers of many streams while nodes of every tier fail, and checks the record.

Usage: delivery_history.py --seed 1 [--duration 100] [--viewers 12] [--small-streams 20] [--faults KIND,...]
                           [--history-segments 400] [--upgrade]
The streams have run names and fixed URLs, standby encoders, encryption, subtitles, markers and short windows, and some
have no viewer. With --upgrade the cluster starts from LIVETIER_PREVIOUS, and follows the changelog under that load.
The seed fixes the random choices, but not the timing. The exit status is 1 after a finding. Some findings of the
gateways' streams need a judgement, as those of ingest_history.py do.
"""

import argparse
import asyncio
import itertools
import math
import random
import shutil
import signal
import time
from dataclasses import replace
from urllib.parse import urlsplit

from blackbox.playlist import parse_media_playlist, parse_multivariant
from support.broadcast_history import BroadcastRun, BroadcastStream
from support.cluster import INTERNAL_OFFSET, LINK_OPEN, LINK_RESET, LINK_SILENT, Cluster
from support.delivery_history import ApiStream, Audience, HistoryChecker, OriginClient, list_undetected_mutations
from support.deployment import Node, use_previous_release
from support.environment import BASE_PORT, BINARY, HOST, get_time, log_event, wait_until
from support.gateway import GatewayCluster
from support.ingest_history import Run, Stream
from support.runner import run_case

POOL_PORT = BASE_PORT + 100
SETTINGS = "[origin]\nsnapshot_log_bytes = 65536\n[shield]\ncache_mib = 8\n[edge]\nthreads = 2\ncache_mib = 16\n"
MAX_AUDITED_PARTS = 6000  # Earlier parts of a stream are read only within their segments.
FAULTS = "kill,pause,wipe,cut,terminate"


class PoolCluster(GatewayCluster):
    """Has three shields, two configured edges, two gateways, and with `has_pool` edges that join and leave."""

    def __init__(self, has_pool: bool) -> None:
        Cluster.__init__(self, 3, 2, 2, SETTINGS, True)
        self.small_disks_mib, self.mounts, self.has_pool, self.members = {}, [], has_pool, []
        self.member_numbers, self.upgraded_at, self.completed_time = itertools.count(1), 0.0, 0.0
        self.faults, self.spool_losses = [], []  # (names, start, end) in Unix seconds, and the times of `get_time`

    def run_init(self, *arguments, is_checked=True):
        lines = [node.format_line() for name, node in self.nodes.items() if not name.startswith("pool")]
        lines += [f"pool-* edge *.pool.localhost provider=b bind={HOST} base_port={POOL_PORT}\n"] * self.has_pool
        (self.directory / "hosts.txt").write_text("".join(lines))
        return self.run_command("init", "hosts.txt", "--output-dir", "cluster", *arguments, is_checked=is_checked)

    def get_https_url(self, name: str) -> str:
        return f"https://{f'{name}.pool.localhost' if name.startswith('pool') else HOST}:{self.nodes[name].base_port}"

    def list_running_edges(self) -> list[str]:
        return self.edges + self.members

    def add_member(self) -> str:
        number = next(self.member_numbers)
        name, offset = f"pool-{number}", 5 * (number % 20)
        self.nodes[name] = Node(name, HOST, POOL_PORT + offset)
        shutil.copytree(self.directory / "cluster/pools/pool", self.get_machine_directory(name))
        path = self.get_config_path(name)
        path.write_text(self.insert_proxies(f"{path.read_text()}\n{SETTINGS}", name, self.shields, INTERNAL_OFFSET))
        command = [BINARY, "node", "--config", path, "--name", name, "--port-offset", str(offset)]
        self.processes[name] = self.start_process(name, command)
        self.members.append(name)
        self.faults.append(([name], 0, time.time()))
        return name

    async def wait_until_refilled(self, name: str) -> None:
        async def is_refilled() -> bool:
            return (await self.fetch_metrics(name)).get("origin_missing_parts") == 0

        if not (await self.wait_until_ready([name], 60) and await wait_until(is_refilled, 60)):
            self.add_violation("repair", f"{name} is not ready and refilled after 60 s")


class UpgradedStream(Stream):
    """Earlier releases kept no recordings, so what their origins received is only checked for its publication."""

    async def read_recordings(self) -> set[bytes]:
        earlier = {data for data, sample in self.samples.items() if sample.sent_at < self.cluster.upgraded_at}
        return await super().read_recordings() | earlier


async def inject_fault(cluster, names: list[str], kind: str, rng: random.Random) -> None:
    duration_s = rng.choice([0.1, 1, 2.5, 4, 8])
    log_event(f"FAULT {kind} {names} for {duration_s} s at {time.time():.2f}")
    if kind == "cut":
        peers = rng.choice([list(cluster.nodes), cluster.origins, cluster.shields])
        cluster.set_links(names, peers, rng.choice([LINK_SILENT, LINK_RESET]), is_one_way=rng.random() < 0.3)
        await asyncio.sleep(duration_s)
        cluster.set_links(names, peers, LINK_OPEN)
        return
    for name in names:
        if kind == "pause":
            cluster.pause_node(name)
        elif kind == "terminate":
            await asyncio.to_thread(cluster.stop_node, name, signal.SIGTERM)
        else:
            cluster.kill_node(name, is_quiet=True)
    if kind == "wipe":
        cluster.wipe_disk(names[0])
        cluster.spool_losses += [get_time()] * (names[0] in cluster.gateways)
    await asyncio.sleep(duration_s)
    for name in names:
        cluster.resume_node(name) if kind == "pause" else cluster.start_node(name)
    if kind == "wipe" and names[0] in cluster.origins:
        await cluster.wait_until_refilled(names[0])


async def inject_faults(cluster, tier: list[str], kinds: list[str], rng: random.Random, end_at: float) -> None:
    """Fails one node of `tier` at a time, and sometimes several. At most one of them loses its disk."""
    while kinds:
        await asyncio.sleep(rng.uniform(3, 14))
        if get_time() > end_at - 12:
            return
        names = rng.sample(tier, min(rng.choice([1, 1, 1, 2, 3]), len(tier)))
        names = [await cluster.find_leader()] if tier is cluster.origins and rng.random() < 0.4 else names
        kind, start_time = rng.choice(kinds), time.time()
        names = tier[1:] if kind == "wipe" and tier is cluster.gateways else names
        await inject_fault(cluster, names, kind, rng)
        cluster.faults.append((names, start_time, time.time()))


async def scale_pool(cluster, rng: random.Random, end_at: float) -> None:
    while get_time() < end_at - 10:
        log_event(f"{cluster.add_member()} joins")
        await asyncio.sleep(rng.uniform(5, 12))
        if len(cluster.members) > 1:
            name = cluster.members[0]
            cluster.faults.append(([name], time.time(), math.inf))
            await asyncio.to_thread(cluster.stop_node, name, rng.choice([signal.SIGTERM, signal.SIGKILL]))
            cluster.members.remove(name)


async def drive_stream(stream: Stream, rng: random.Random, end_at: float) -> None:
    """The stream's name selects its encoders. A standby and a restart each end a run as a crash would."""
    setup, names = stream.name.split("-"), (f"r{index}" for index in itertools.count())
    options = {"is_named": "named" in setup, "retry_count": rng.choice([0, 20])}
    options |= {"upload_mode": rng.choice(["chunked", "chunked", "whole"]), "tracks": ("hd", "audio")}
    run_class = BroadcastRun if isinstance(stream, BroadcastStream) else Run

    async def send_runs(gateways: tuple, has_restarts: bool) -> None:
        while get_time() < end_at - 6:
            pauses = tuple((start_s := rng.uniform(4, 60), start_s + rng.choice([0.5, 2, 5])) for _ in range(2))
            run = run_class(stream, next(names), gateways, width=rng.choice([320, 640]), pauses=pauses, **options)
            await run.send_media(min(rng.uniform(8, 35) if has_restarts else 1e9, end_at - get_time()))
            await asyncio.sleep(rng.choice([0.3, 3, 8]))

    gateways = stream.cluster.gateways
    groups = [gateways[:1], gateways[1:]] if "standby" in setup else [gateways if "tee" in setup else gateways[:1]]
    await asyncio.gather(*(send_runs(tuple(group), "standby" in setup or "restart" in setup) for group in groups))


async def upgrade_cluster(cluster) -> None:
    """Follows "Upgrading from 0.2.0 or 0.1.0" of the changelog. The gateways spool from step 2 on."""
    await asyncio.sleep(30)
    cluster.binaries = {}
    await asyncio.to_thread(cluster.run_init)
    await cluster.wait_until_ready(cluster.origins)
    await asyncio.gather(*(asyncio.to_thread(cluster.stop_node, name, signal.SIGTERM) for name in cluster.origins))
    cluster.upgraded_at = get_time()
    await asyncio.sleep(7)
    for name in cluster.gateways:
        log_event(f"{name} has spool_bytes={(await cluster.get_gateway_counters(name)).get('spool_bytes')}")
        await asyncio.to_thread(cluster.restart_node, name)
    for name in cluster.origins:
        cluster.start_node(name)
    await cluster.wait_until_ready(cluster.origins, 60)
    for name in cluster.shields + cluster.edges:
        await asyncio.to_thread(cluster.restart_node, name)
    cluster.completed_time = time.time()
    log_event(f"the upgrade is complete at {cluster.completed_time:.2f}")


async def read_everything(cluster, audience: Audience, api_streams: list[ApiStream], rng: random.Random) -> dict:
    """Reads every part and segment of `api_streams`, and every other path that a viewer has got. Returns the latter."""
    clients, bodies = [audience.connect_edge(name, "http1") for name in cluster.edges], {}

    async def fetch_file(kind: str, stream: str, path: str, **fields):
        for _ in range(30):
            exchange = await audience.fetch_file(rng.choice(clients), kind, stream, path, **fields)
            if exchange.response.complete and exchange.response.status != 503:
                return exchange
            await asyncio.sleep(0.5)
        cluster.add_violation("P4a", str(exchange.response))
        return exchange

    requests = []
    for stream in api_streams:
        entry = await fetch_file("entry", stream.name, f"/live/{stream.name}/dvr.m3u8")
        for rendition in itertools.chain(*parse_multivariant(entry.path, entry.text)):
            reload = await fetch_file("playlist", stream.name, rendition["URI"], session=next(audience.sessions))
            segments = parse_media_playlist(reload.path, reload.text).segments
            if stream.window_s > 600 and segments[0].msn:
                cluster.add_violation("P4a", f"{reload.path} starts at msn={segments[0].msn}")
            requests += [(stream.name, segment.path) for segment in segments if segment.path]
        requests += [(stream.name, path) for path in list(stream.list_media())[-MAX_AUDITED_PARTS:]]
    rng.shuffle(requests)

    async def read_requests() -> None:
        while requests:
            await fetch_file("audit", *requests.pop())

    await asyncio.gather(*(read_requests() for _ in range(8)))
    names = {stream.name for stream in api_streams}
    served = [item for item in audience.exchanges if item.kind in ("listed", "hint") and item.stream not in names]
    for path in {item.path for item in served if item.response.status in (200, 206, 404)}:
        for client in clients * 3:
            if (response := await client.send_request("GET", path, timeout_s=3)).succeeded:
                bodies[path] = bytes(response.body)
            if response.succeeded or response.status == 404:
                break
    return bodies


async def run_scenario(cluster) -> None:
    rng, is_upgrade = random.Random(ARGUMENTS.seed), ARGUMENTS.upgrade
    api_streams = [
        ApiStream(cluster, "large", 120_000),
        ApiStream(cluster, "history", 3000, ARGUMENTS.history_segments, 86400),
    ]
    api_streams += [
        ApiStream(cluster, "short", 3000, window_s=20),
        ApiStream(cluster, "deleted", 3000, ARGUMENTS.history_segments, 86400),
    ]
    api_streams += [ApiStream(cluster, f"small-{index}", 3000) for index in range(ARGUMENTS.small_streams)]
    await asyncio.gather(*(stream.create_stream(OriginClient(cluster)) for stream in api_streams))
    deleted = api_streams.pop(3)
    names = ["fixed", "fixed-restart", "fixed-tee", "fixed-standby"]
    streams = [(UpgradedStream if is_upgrade else Stream)(cluster, name) for name in names]
    names = ["named", "named-standby", "named-restart", "named-tee"] * (not is_upgrade)
    streams += [BroadcastStream(cluster, name) for name in names]
    log_event(f"the streams start at {time.time():.2f}")

    def create_generator() -> random.Random:
        return random.Random(rng.random())

    audience, end_at, end_time = Audience(cluster), get_time() + ARGUMENTS.duration, time.time() + ARGUMENTS.duration
    watched = [stream.name for stream in api_streams[:6] + streams]
    rng.shuffle(watched)
    viewers = [audience.run_viewer(create_generator(), watched) for _ in range(ARGUMENTS.viewers)]
    viewers += [audience.run_viewer(create_generator(), ["large"], has_stalls=True) for _ in range(3)]
    if not is_upgrade:
        viewers += [audience.run_prober(create_generator(), api_streams[:-1])]
        viewers += [audience.recreate_stream(create_generator(), f"recreated-{index}") for index in range(3)]
    viewers = list(map(asyncio.create_task, viewers))
    kinds = list(filter(None, ARGUMENTS.faults.split(",")))
    tiers = [(tier, kinds) for tier in (cluster.origins, cluster.shields, cluster.edges, cluster.gateways)]

    async def run_faults() -> None:
        await upgrade_cluster(cluster) if is_upgrade else await asyncio.sleep(5)
        await OriginClient(cluster).send_request("DELETE", deleted.name, scope="admin")
        await asyncio.gather(*(inject_faults(cluster, *tier, create_generator(), end_at) for tier in tiers))

    await asyncio.gather(
        run_faults(),
        *([] if is_upgrade else [scale_pool(cluster, create_generator(), end_at)]),
        *(stream.publish_stream(end_time, not is_upgrade) for stream in api_streams),
        *(drive_stream(stream, create_generator(), end_at) for stream in streams),
    )
    for viewer in viewers:
        viewer.result() if viewer.done() else viewer.cancel()
    refusals = list_refusals(cluster, audience.exchanges, [stream.name for stream in api_streams], end_time)
    log_event("\n    ".join([f"{len(refusals)} refusals despite a path", *refusals[:10]]))
    await asyncio.gather(*(upload for stream in streams for upload in stream.uploads))
    if not await cluster.wait_until_drained():
        cluster.add_violation("spool", "a spool is not empty 30 s after the last upload")
    await asyncio.sleep(5)
    await check_record(cluster, audience, api_streams, streams, rng)


def list_refusals(cluster, exchanges: list, streams: list[str], end_time: float) -> list[str]:
    """Returns the 503 replies for `streams` of an edge that has had a path for 3 s. A busy machine can cause them."""
    edges = {node.base_port + offset: name for name, node in cluster.nodes.items() for offset in (0, 1)}
    refusals = []
    for response in (item.response for item in exchanges if item.stream in streams and item.response.status == 503):
        faults = [names for names, start, end in cluster.faults if start < response.ended and response.sent < end + 3]
        failed = set(itertools.chain(*faults))
        has_path = len(failed & {*cluster.origins}) < 2 and len(failed & {*cluster.shields}) < len(cluster.shields)
        is_running = edges[urlsplit(response.request.split()[1]).port] not in failed
        if has_path and is_running and cluster.completed_time < response.sent and response.ended < end_time:
            refusals.append(f"{response.sent:.2f} {response}")
    return refusals


def excuse_lost_spools(cluster, streams: list[Stream]) -> None:
    """Withdraws the confirmation of what may have been only in the spool of gateway-2 when that lost its disk."""
    for run in (run for stream in streams for run in stream.runs if "gateway-2" in run.gateways):
        for sample in itertools.chain(*run.samples.values(), getattr(run, "cues", {}).values()):
            sample.is_confirmed &= not any(0 <= lost_at - sample.sent_at < 15 for lost_at in cluster.spool_losses)


async def check_record(cluster, audience: Audience, api_streams: list, streams: list, rng: random.Random) -> None:
    """Loses one origin and all caches, reads everything back, and checks the record."""
    cluster.kill_node(rng.choice(cluster.origins[1:]))
    cluster.restart_nodes(cluster.shields + cluster.edges, wipe=True)
    await cluster.wait_until_ready(cluster.edges, 60)
    bodies = await read_everything(cluster, audience, api_streams, rng)
    excuse_lost_spools(cluster, streams)
    for stream in streams:
        await stream.check_history()
        print(f"{stream.name}\n{stream.format_report()}")
        (cluster.directory / f"{stream.name}.requests").write_text("\n".join(stream.events))
        cluster.violations += stream.findings
        for path, segment in ((path, stream.bodies.get(path)) for path in bodies if f"/{stream.name}/" in path):
            if segment not in (None, bodies[path]):
                cluster.add_violation("P1c", path)
    # Edges of an earlier release ignore `start`, and answer 404 for the names that upgraded edges use.
    earlier = [item for item in audience.exchanges if item.response.sent < cluster.completed_time]
    ignored = {id(item) for item in earlier if item.response.status == 404}
    ignored_sessions = {item.session for item in earlier if item.clip and item.kind == "playlist"}
    exchanges = [item for item in audience.exchanges if id(item) not in ignored]
    exchanges = [
        replace(item, clip=None) if item.session in ignored_sessions and not item.text.count("ENDLIST") else item
        for item in exchanges
    ]
    checker = HistoryChecker(exchanges, api_streams, bodies)
    for finding in checker.check_history() + [item for stream in api_streams for item in stream.findings]:
        cluster.add_violation(*finding)
    (cluster.directory / "findings.txt").write_text("\n".join(map(" ".join, cluster.violations)))
    for predicate in list_undetected_mutations(audience.exchanges, api_streams, bodies):
        cluster.add_violation("checker", f"a mutation of {predicate} was not detected")
    for path in cluster.directory.glob("*.log"):
        if "panicked" in path.read_text():
            cluster.add_violation("panic", path.name)
    for name in list(cluster.processes):
        cluster.kill_node(name, is_quiet=True)
    log_event(f"{len(audience.exchanges)} requests, {dict(sorted((checker.counts + cluster.counts).items()))}")
    log_event(f"the logs are in {cluster.directory}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=100)
    parser.add_argument("--viewers", type=int, default=12)
    parser.add_argument("--small-streams", type=int, default=20)
    parser.add_argument("--history-segments", type=int, default=400)
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--upgrade", action="store_true")
    ARGUMENTS = parser.parse_args()
    fixture = PoolCluster(has_pool=not ARGUMENTS.upgrade)
    run_case(run_scenario, use_previous_release(fixture) if ARGUMENTS.upgrade else fixture)
