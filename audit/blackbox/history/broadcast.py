"""Runs the script one segment at a time. A step ends when its fault, its uploads and its viewers have finished."""

import asyncio
import itertools
import random
from collections.abc import Coroutine
from pathlib import Path
from typing import Any

from ..cluster import PROTOCOLS, Node
from ..faults import Injector
from ..fixture import Case
from ..links import Network
from ..record import Record
from . import players, script
from .encoder import Encoder
from .publisher import Publisher
from .record import Clip, History
from .schedule import Fault, create_schedule, inject_fault
from .viewer import Viewer

# The earlier segments are published without faults, so that the first clips have media.
FIRST_FAULT_MSN = 3


class Broadcast:
    def __init__(self, case: Case, history: History) -> None:
        self._case = case
        self._cluster = case.cluster
        self.history = history
        self._generator = random.Random(case.generator.random())
        self._publisher = Publisher(case, history)
        self._encoder = Encoder(case, history)
        self._protocols = itertools.cycle(PROTOCOLS)
        self._injector = Injector(case.cluster, Network(), Record(0, [], [], [], 0, 0), self._generator)

    async def run_script(self) -> None:
        faults = create_schedule(self._generator)
        self._cluster.add_table_settings("edge", "drain_timeout_s = 1")
        await self._injector.network.install_proxies(self._cluster)
        await asyncio.gather(self._publisher.create_stream(), self._encoder.start_run())
        for msn in range(FIRST_FAULT_MSN):
            await asyncio.gather(self._publisher.publish_segment(msn), self._encoder.send_segment(msn))
        async with asyncio.TaskGroup() as tasks:
            for msn, fault in zip(range(FIRST_FAULT_MSN, script.SEGMENT_COUNT), faults, strict=True):
                for player in self._create_live_players(msn):
                    tasks.create_task(player)
                await self._run_step(msn, fault)
            await asyncio.gather(self._publisher.end_stream(), self._encoder.end_stream())
        await self._cluster.replace_nodes(*self._cluster.shields, *self._cluster.edges)
        await asyncio.gather(
            players.play_hls(self._create_viewer(stream_name=script.ENCODED_STREAM), "dvr", script.ENCODED_TRACK),
            players.play_dash(self._create_viewer()),
            *(players.play_hls(self._create_viewer(), "dvr", track) for track in self.history.tracks),
        )

    def write_evidence(self, output_directory: Path) -> None:
        self.history.write_json(output_directory / "history.json")
        self._injector.record.write_json(output_directory / "faults.json")

    def _create_live_players(self, msn: int) -> list[Coroutine[Any, Any, None]]:
        """Returns the players that join before segment `msn`, and stay until the end of the stream or their clip."""
        joining = [
            players.play_hls(self._create_viewer(), "dvr", track)
            for track, first_msn in (script.FIRST_MSNS | {script.TEXT_TRACK: 0}).items()
            if msn == max(first_msn + 1, FIRST_FAULT_MSN)
        ]
        if msn == FIRST_FAULT_MSN:
            joining += [
                players.play_hls(self._create_viewer(), "master", "v1"),
                players.play_dash(self._create_viewer()),
            ]
        if msn % 6 == FIRST_FAULT_MSN:
            clip = Clip(self._select_date_us(msn - 2), self._select_date_us(min(msn + 5, script.SEGMENT_COUNT - 1)))
            joining += [players.play_hls(self._create_viewer(), "master", track, clip) for track in ("v1", "a0")]
            joining.append(players.play_dash(self._create_viewer(), clip))
        return joining

    async def _run_step(self, msn: int, fault: Fault) -> None:
        nodes = await fault.select_nodes(self._cluster)
        # These viewers keep to one edge, so a restarted edge gets their requests before it has loaded the stream.
        edges = [self._generator.choice(nodes if fault.role == "edge" else self._cluster.edges)]
        viewers = [self._create_viewer(edges), self._create_viewer(), self._create_viewer(protocol="http10")]
        first_msn = self._generator.randrange(msn - 1)
        last_msn = self._generator.randrange(first_msn, msn - 1)
        start_us = self._select_date_us(first_msn)
        finished_clip = Clip(start_us, max(self._select_date_us(last_msn), start_us + 50_000))
        # Over the run, the start-overs begin in every segment.
        start_over = Clip(self._select_date_us(msn - 2), None)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(inject_fault(self._injector, fault, nodes))
            await asyncio.sleep(0)
            tasks.create_task(self._publisher.publish_segment(msn))
            tasks.create_task(self._encoder.send_segment(msn))
            tasks.create_task(players.join_stream(viewers[0]))
            tasks.create_task(players.open_clip(viewers[0], finished_clip))
            tasks.create_task(players.load_next_part(viewers[0], msn))
            tasks.create_task(players.read_ranges(viewers[1], msn))
            tasks.create_task(players.read_ranges(viewers[2], msn))
            await asyncio.sleep(self._generator.uniform(0, fault.duration_s))
            tasks.create_task(players.join_stream(viewers[1]))
            tasks.create_task(players.open_clip(viewers[1], start_over))
        for viewer in viewers:
            viewer.close()
        for node in self._cluster.nodes:
            self._case.expect(node.is_running(), f"{node.name} exited during segment {msn}")

    def _create_viewer(self, edges: list[Node] | None = None, protocol: str = "", stream_name: str = "") -> Viewer:
        name = stream_name or self._publisher.stream.name
        return Viewer(self._case, self.history, name, protocol or next(self._protocols), edges or self._cluster.edges)

    def _select_date_us(self, msn: int) -> int:
        """Returns a date inside segment `msn`, outside the tolerance of 0.1 s that a clip's end has."""
        return self.history.get_date_us(msn) + self._generator.randrange(200, 1800) * 1000
