"""Fault schedules under a real-time publisher and viewers. The checker judges each record."""

import asyncio
import contextlib
import math
import signal
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable
from typing import get_args

from ..checker import Checker
from ..cluster import Node
from ..faults import CutKind, DiskState, Injector, save_disk
from ..fixture import Case
from ..links import Network
from ..mutations import find_undetected_mutations
from ..record import Record, Topology
from ..traffic import PART_BYTES, Traffic

DISK_STATES: tuple[DiskState, ...] = get_args(DiskState)
# Frequent snapshots, and shields that depend on their disks.
STRESS_SETTINGS = "[origin]\nsnapshot_log_bytes = 8192\n[shield]\ncache_mib = 8"
CUT_KINDS: tuple[CutKind, ...] = get_args(CutKind)


async def check_checker_can_fail(case: Case) -> None:
    async with run_traffic(case) as injector:
        await asyncio.sleep(6)
    case.expect_equal(find_undetected_mutations(injector.record), [])


async def check_origin_faults(case: Case) -> None:
    async with run_traffic(case) as injector:
        for rank in (0, 1):
            for disk in DISK_STATES:
                await run_faults(injector.restart_node((await case.cluster.sort_origins())[rank], 2, disk))
            await run_faults(
                injector.restart_node((await case.cluster.sort_origins())[rank], 0, "intact", signal.SIGTERM)
            )
            await run_faults(injector.pause_nodes([(await case.cluster.sort_origins())[rank]], 4))
        for node in case.cluster.origins:
            await injector.restart_node(node, 0, "empty")


async def check_origin_partitions(case: Case) -> None:
    cluster = case.cluster
    async with run_traffic(case) as injector:
        for kind in CUT_KINDS:
            for peer_count in (1, 2, 4):
                leader, *followers = await cluster.sort_origins()
                await run_faults(injector.cut_links([leader], (followers + cluster.shields)[:peer_count], kind, 2.5))


async def check_quorum_loss(case: Case) -> None:
    origins = case.cluster.origins
    async with run_traffic(case) as injector:
        await run_faults(injector.pause_nodes((await case.cluster.sort_origins())[1:], 3), rest_s=3)
        await run_faults(injector.pause_nodes(origins, 8), rest_s=3)
        await run_faults(injector.cut_links(origins, origins, "both", 8), rest_s=3)
        for disk in DISK_STATES:
            first, *others = case.generator.sample(origins, 3)
            restarts = [injector.restart_node(node, case.generator.uniform(0, 2)) for node in others]
            await run_faults(injector.restart_node(first, 0, disk), *restarts, rest_s=3)


async def check_shield_faults(case: Case) -> None:
    shields = case.cluster.shields
    async with run_traffic(case) as injector:
        for shield in shields:
            await run_faults(injector.pause_nodes([shield], 5))
            await run_faults(injector.restart_node(shield, 1, "intact", signal.SIGTERM))
        for disk, shield in zip(DISK_STATES, shields * 2, strict=True):
            await run_faults(injector.restart_node(shield, 2, disk))
        await run_faults(injector.pause_nodes(shields, 8), rest_s=3)
        await run_faults(*(injector.restart_node(shield, 8, "empty") for shield in shields), rest_s=3)


async def check_shield_partitions(case: Case) -> None:
    cluster = case.cluster
    async with run_traffic(case) as injector:
        for kind in CUT_KINDS:
            first, second = case.generator.sample(cluster.shields, 2)
            await run_faults(injector.cut_links([first], cluster.origins, kind, 2.5))
            await run_faults(injector.cut_links([second], cluster.edges, kind, 2.5))
            await run_faults(
                injector.cut_links([first], cluster.origins, kind, 3),
                injector.cut_links([second], cluster.edges, kind, 3),
            )


async def check_edge_faults(case: Case) -> None:
    cluster = case.cluster
    provider = [edge for edge in cluster.edges if edge.provider == "a"]
    async with run_traffic(case) as injector:
        for duration_s in (0.7, 1.5, 7):
            await run_faults(injector.pause_nodes(provider, duration_s))
        for kind in CUT_KINDS:
            await run_faults(injector.cut_links(provider, cluster.shields, kind, 4), rest_s=2)
        for stop_signal in (signal.SIGKILL, signal.SIGTERM):
            await run_faults(*(injector.restart_node(edge, 2, "empty", stop_signal) for edge in provider))


async def check_one_fault_in_each_tier(case: Case) -> None:
    async with run_traffic(case) as injector:
        await fail_each_tier(injector)


async def check_one_fault_in_each_tier_with_short_parts(case: Case) -> None:
    async with run_traffic(case, part_duration_s=0.16) as injector:
        await fail_each_tier(injector)


async def check_leader_and_shield_pauses_with_short_parts(case: Case) -> None:
    cluster = case.cluster
    async with run_traffic(case, part_duration_s=0.16) as injector:
        for shield in cluster.shields * 7:
            await run_faults(injector.pause_nodes([(await cluster.sort_origins())[0], shield], 2.2), rest_s=1.6)


async def check_random_faults(case: Case) -> None:
    async with run_traffic(case) as injector:
        await run_random_faults(injector)


async def check_random_faults_with_delay(case: Case) -> None:
    async with run_traffic(case, one_way_delay_s=0.04) as injector:
        await run_random_faults(injector)


async def fail_each_tier(injector: Injector) -> None:
    generator, cluster = injector.generator, injector.cluster
    for _ in range(9):
        nodes = [(await cluster.sort_origins())[0], generator.choice(cluster.shields), generator.choice(cluster.edges)]
        await run_faults(*(draw_fault(injector, node, 3) for node in nodes))


async def run_random_faults(injector: Injector) -> None:
    async def delay_fault(delay_s: float, fault: Awaitable[None]) -> None:
        await asyncio.sleep(delay_s)
        await fault

    generator, cluster = injector.generator, injector.cluster
    for _ in range(9):
        nodes = generator.sample(cluster.origins + cluster.shields + cluster.edges[:2], generator.randint(2, 4))
        await run_faults(
            *(
                delay_fault(generator.uniform(0, 2), draw_fault(injector, node, generator.uniform(0.1, 4)))
                for node in nodes
            )
        )


def draw_fault(injector: Injector, node: Node, duration_s: float) -> Awaitable[None]:
    generator, nodes = injector.generator, injector.cluster.nodes
    match generator.randrange(3):
        case 0:
            return injector.pause_nodes([node], duration_s)
        case 1:
            # The promises cover the loss of one origin's disk at a time.
            may_lose_data = node not in injector.cluster.origins[1:]
            return injector.restart_node(node, duration_s, generator.choice(DISK_STATES) if may_lose_data else "intact")
        case _:
            peers = generator.sample(nodes, generator.choice([len(nodes), len(nodes) // 2]))
            return injector.cut_links(
                [node], [peer for peer in nodes if peer in peers], generator.choice(CUT_KINDS), duration_s
            )


async def run_faults(*faults: Awaitable[None], rest_s: float = 1.5) -> None:
    await asyncio.gather(*faults)
    await asyncio.sleep(rest_s)


@contextlib.asynccontextmanager
async def run_traffic(
    case: Case, one_way_delay_s: float = 0, part_duration_s: float = 0.333333
) -> AsyncIterator[Injector]:
    async with run_workload(case, Network(), one_way_delay_s, part_duration_s) as (_, injector):
        yield injector


@contextlib.asynccontextmanager
async def run_workload(
    case: Case, network: Network, one_way_delay_s: float = 0, part_duration_s: float = 0.333333
) -> AsyncIterator[tuple[Traffic, Injector]]:
    """Records traffic during the block, reads everything back through empty caches, and checks the record."""
    cluster = case.cluster
    origins, shields = [node.name for node in cluster.origins], [node.name for node in cluster.shields]
    for origin in origins:
        for shield in shields:
            network.conditions[origin, shield].delay_s = network.conditions[shield, origin].delay_s = one_way_delay_s
    cluster.add_settings(case.generator.choice(["", STRESS_SETTINGS]))
    await network.install_proxies(cluster)
    record = Record(
        case.generator.getrandbits(63), origins, shields, [Topology(time.time())], one_way_delay_s, part_duration_s
    )
    traffic = Traffic(
        await case.create_stream(" ".join(PART_BYTES), part_target_s=math.ceil(part_duration_s * 1000) / 1000), record
    )
    injector = Injector(cluster, network, record, case.generator)
    try:
        traffic.start_publisher()
        await traffic.start_viewers()
        await asyncio.sleep(2)
        for node in cluster.nodes:
            await asyncio.to_thread(save_disk, node)
        yield traffic, injector
        await traffic.stop()
        await cluster.kill_nodes(case.generator.choice(cluster.origins))
        await cluster.replace_nodes(*cluster.shields, *cluster.edges)
        await cluster.wait_until_ready(*cluster.edges)
        await traffic.read_everything()
    finally:
        await traffic.stop()
        report_violations(case, record)


def report_violations(case: Case, *records: Record) -> None:
    """Saves the records after a failure, an exception or a lag that a catch-up burst excused."""
    checkers = [Checker(record) for record in records]
    for index, checker in enumerate(checkers):
        case.failures += summarize_violations(checker)
        case.check_count += checker.check_counts.total()
        if case.failures or checker.excused_count or sys.exception():
            checker.record.write_json(case.cluster.state_directory / f"record-{index}.json")
    request_count = sum(len(record.uploads) + len(record.media) + len(record.playlists) for record in records)
    void_count = sum(checker.void_count for checker in checkers)
    case.note += f"{request_count} requests, {len(records[0].host_stalls)} host stalls, {void_count} void"
    case.note += f", {sum(checker.excused_count for checker in checkers)} excused by catch-up bursts"


def summarize_violations(checker: Checker) -> list[str]:
    """Returns the first violation of each predicate under each combination of faults."""
    record = checker.record
    counts: Counter[str] = Counter()
    examples: dict[str, str] = {}
    for violation in checker.check_record():
        topologies = checker.select_topologies(violation.time - 1.5, violation.time + 1)
        start = record.topologies[0].start
        group = f"{violation.predicate} {checker.select_topologies(violation.time, violation.time)[0].start}"
        faults = "; ".join(f"{topology.start - start:.2f} s {topology.description}" for topology in topologies)
        examples.setdefault(
            group, f"{violation.predicate} at {violation.time - start:.2f} s: {violation.description} [{faults}]"
        )
        counts[group] += 1
    return [f"{counts[group]} x {example}" for group, example in examples.items()]
