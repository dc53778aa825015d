"""Faults of nodes, disks and links. Each one records the time during which its target did not work."""

import asyncio
import contextlib
import itertools
import random
import shutil
import signal
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Literal

from .cluster import Cluster, Node, retry_request
from .links import Direction, Network
from .record import Record, Topology

DiskState = Literal["intact", "empty", "old", "corrupt"]
CutKind = Literal["outbound", "inbound", "both", "reset"]


@dataclass
class Injector:
    cluster: Cluster
    network: Network
    record: Record
    generator: random.Random
    _starting: set[str] = field(default_factory=set)
    _active: list[tuple[str, list[Node], list[Direction]]] = field(default_factory=list)

    async def pause_nodes(self, nodes: list[Node], duration_s: float) -> None:
        with self.record_fault(f"pause {format_names(nodes)}", nodes, []):
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            for node in nodes:
                node.send_signal(signal.SIGCONT)

    async def restart_node(
        self, node: Node, downtime_s: float, disk: DiskState = "intact", stop_signal: signal.Signals = signal.SIGKILL
    ) -> None:
        """An origin counts as failed until it is ready, and any other node until its port is open."""
        with self.record_fault(f"{stop_signal.name} {node.name}, {disk} disk", [node], []):
            await self.cluster.kill_nodes(node, signal_number=stop_signal)
            await asyncio.to_thread(change_disk, node, disk, self.generator)
            await asyncio.sleep(downtime_s)
            self._starting.add(node.name)
            self._record_topology()
            self.cluster.start_nodes(node)
            if node.role == "origin":
                await self.cluster.wait_until_ready(node)
            else:
                await retry_request(partial(self.cluster.connect(node, "admin").get, "/healthz"), 30)
            self._starting.remove(node.name)

    async def cut_links(self, nodes: list[Node], peers: list[Node], kind: CutKind, duration_s: float) -> None:
        outbound = [(node.name, peer.name) for node, peer in itertools.product(nodes, peers) if node is not peer]
        inbound = [(peer, node) for node, peer in outbound]
        directions = {"outbound": outbound, "inbound": inbound}.get(kind, outbound + inbound)
        with self.record_fault(f"cut {kind} {format_names(nodes)} | {format_names(peers)}", [], directions):
            for direction in directions:
                conditions = self.network.conditions[direction]
                conditions.silent, conditions.reset = kind != "reset", kind == "reset"
            await asyncio.sleep(duration_s)
            for direction in directions:
                conditions = self.network.conditions[direction]
                conditions.silent = conditions.reset = False

    @contextlib.contextmanager
    def record_fault(self, description: str, nodes: list[Node], directions: list[Direction]) -> Iterator[None]:
        self._active.append((description, nodes, directions))
        self._record_topology()
        yield
        self._active.remove((description, nodes, directions))
        self._record_topology()

    def _record_topology(self) -> None:
        self.record.topologies.append(
            Topology(
                time.time(),
                frozenset(node.name for _, nodes, _ in self._active for node in nodes),
                frozenset(frozenset(direction) for _, _, directions in self._active for direction in directions),
                frozenset(self._starting),
                " + ".join(description for description, _, _ in self._active) or "no fault",
            )
        )


def format_names(nodes: list[Node]) -> str:
    return ",".join(node.name for node in nodes)


def save_disk(node: Node) -> None:
    """Copies the data directory of a paused `node`, as the source of a later old disk."""
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.01)
    Path(node.data_dir).mkdir(parents=True, exist_ok=True)
    shutil.rmtree(f"{node.data_dir}.old", ignore_errors=True)
    shutil.copytree(node.data_dir, f"{node.data_dir}.old")
    node.send_signal(signal.SIGCONT)


def change_disk(node: Node, disk: DiskState, generator: random.Random) -> None:
    if disk in ("empty", "old"):
        node.wipe_data()
    if disk == "old":
        shutil.copytree(f"{node.data_dir}.old", node.data_dir)
    if disk == "corrupt":
        files = node.list_files()
        for path in generator.sample(files, generator.randint(min(1, len(files)), len(files))):
            corrupt_file(path, generator.choice(["overwrite", "overwrite", "truncate", "delete", "append"]), generator)


def corrupt_file(path: Path, kind: str, generator: random.Random) -> None:
    size = path.stat().st_size
    with path.open("r+b") as file:
        match kind:
            case "delete":
                path.unlink()
            case "truncate":
                file.truncate(generator.randrange(size))
            case "append":
                file.seek(size)
                file.write(generator.randbytes(1000))
            case _:
                for _ in range(1 + size // 200_000):
                    file.seek(generator.randrange(size))
                    file.write(generator.randbytes(8))
