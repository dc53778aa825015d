"""The faults of a history: every kind in every tier, in a seeded order."""

import asyncio
import itertools
import random
import signal
from dataclasses import dataclass
from typing import Literal, get_args

from ..cluster import Cluster, Node
from ..faults import CutKind, DiskState, Injector

FaultKind = Literal["kill", "terminate", "wipe", "pause", "cut", "kill all", "pause all", "cut all"]
ROLES = ("origin", "shield", "edge")
GATEWAY_FAULT_KINDS: tuple[FaultKind, ...] = ("kill", "terminate", "pause")


@dataclass
class Fault:
    kind: FaultKind
    role: str
    node_index: int
    duration_s: float
    cut_kind: CutKind

    async def select_nodes(self, cluster: Cluster) -> list[Node]:
        """An even `node_index` selects the leader of the origins."""
        nodes = cluster.select_nodes(self.role)
        if self.kind.endswith(" all"):
            return nodes
        if self.role == "origin":
            return [(await cluster.sort_origins())[self.node_index % 2]]
        return [nodes[self.node_index % len(nodes)]]


def create_schedule(generator: random.Random) -> list[Fault]:
    """Only one origin loses its disk, and the gateway keeps its spool, so everything that was confirmed has a copy."""
    pairs = [*itertools.product(get_args(FaultKind), ROLES), *itertools.product(GATEWAY_FAULT_KINDS, ["gateway"])]
    generator.shuffle(pairs)
    return [
        Fault(kind, role, generator.randrange(12), generator.uniform(0.2, 1.2), generator.choice(get_args(CutKind)))
        for kind, role in pairs
    ]


async def inject_fault(injector: Injector, fault: Fault, nodes: list[Node]) -> None:
    """Returns once `nodes` run and are connected again."""
    match fault.kind:
        case "pause" | "pause all":
            await injector.pause_nodes(nodes, fault.duration_s)
        case "cut" | "cut all":
            await injector.cut_links(nodes, injector.cluster.nodes, fault.cut_kind, fault.duration_s)
        case _:
            disk: DiskState = "empty" if fault.kind == "wipe" else "intact"
            stop_signal = signal.SIGTERM if fault.kind == "terminate" else signal.SIGKILL
            await asyncio.gather(*(injector.restart_node(node, fault.duration_s, disk, stop_signal) for node in nodes))
