"""A real-time publisher and viewers. They record what happens, and judge nothing."""

import asyncio
import itertools
import random
import time
from collections.abc import Coroutine
from typing import Any, Literal

from .client import Client
from .cluster import PROTOCOLS
from .fixture import Stream
from .playlist import MediaPlaylist, decode_text, parse_media_playlist
from .record import PARTS_PER_SEGMENT, MediaRequest, Outcome, PlaylistRequest, Record, Upload, compute_digest

PART_BYTES = {"v0": 17_000, "v1": 125_000, "a0": 5_300}
HEDGE_DELAY_S = 0.25
REQUEST_TIMEOUT_S = 8
HOST_STALL_S = 0.1


class Traffic:
    def __init__(self, stream: Stream, record: Record) -> None:
        self.stream = stream
        self.record = record
        self.cluster = stream.case.cluster
        self.generator = random.Random(stream.case.generator.random())
        self.locations: dict[str, list[str]] = {track: [] for track in PART_BYTES}
        self.segment_paths: dict[tuple[str, int], str] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    def start_publisher(self) -> None:
        self._spawn_task(self._measure_host_stalls())
        for track in PART_BYTES:
            self._spawn_task(self._publish_track(track))

    async def start_viewers(self, roaming_viewer_count: int = 6) -> None:
        paths = {
            (track, entry): await self.stream.get_playlist_path(track, entry)
            for track in PART_BYTES
            for entry in ("master", "dvr")
        }
        edges = [node.name for node in self.cluster.edges]
        assignments = [[edge] for edge in edges * 2] + [edges] * roaming_viewer_count
        for viewer, (allowed, ((track, _), path)) in enumerate(zip(assignments, itertools.cycle(paths.items()))):
            self.start_viewer(viewer, allowed, track, path)
        for protocol in PROTOCOLS:
            self._spawn_task(self._play_rewinds(protocol))

    def start_viewer(self, viewer: int, edges: list[str], track: str, path: str) -> None:
        self._spawn_task(self.play_live(viewer, edges, track, path))

    async def stop(self) -> None:
        for task in self._tasks:
            task.cancel()
        for result in await asyncio.gather(*self._tasks, return_exceptions=True):
            if isinstance(result, Exception):
                raise result

    async def read_everything(self) -> None:
        """Requests every acknowledged part, and every segment of the rewind playlists."""
        clients = self._connect_edges("http1")
        for track, locations in self.locations.items():
            playlist = await self.stream.get_playlist(track, entry="dvr")
            self.stream.case.expect_equal(playlist.segments[0].msn, self.record.first_msn)
            self.stream.case.expect(
                self.record.to_index(playlist.last_position) >= len(locations) - 1, f"{track} lost parts"
            )
            self._note_segments(track, playlist)
            for index in range(len(locations)):
                await self._fetch_history(clients, track, index, whole_segment=False)
                if index % PARTS_PER_SEGMENT == 0:
                    await self._fetch_history(clients, track, index, whole_segment=True)

    def _spawn_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """A task that raised stays in the set, so that `stop` raises its exception."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(lambda _: None if task.cancelled() or task.exception() else self._tasks.discard(task))

    def _connect_edges(self, protocol: str) -> dict[str, Client]:
        return {node.name: self.cluster.connect(node, protocol) for node in self.cluster.edges}

    async def _measure_host_stalls(self) -> None:
        while True:
            start = time.time()
            await asyncio.sleep(0.01)
            if time.time() - start > HOST_STALL_S:
                self.record.host_stalls.append((start, time.time()))

    async def _publish_track(self, track: str) -> None:
        """Every fifth part is a race between two values, which are resent until one is acknowledged."""
        start = time.time()
        for index in itertools.count():
            await asyncio.sleep(start + index * self.record.part_duration_s - time.time())
            size = round(PART_BYTES[track] * (0.8 if index % PARTS_PER_SEGMENT else 2))
            bodies = [self.generator.randbytes(size) for _ in range(2 if index % 5 == 4 else 1)]
            origins = itertools.cycle(self.generator.sample(self.stream.origins, 3))
            location = asyncio.Future[str]()
            while not location.done():
                for body in bodies:
                    self._spawn_task(self._upload_part(next(origins), track, index, body, location))
                await asyncio.wait([location], timeout=HEDGE_DELAY_S)
            self.locations[track].append(location.result())

    async def _upload_part(
        self, origin: Client, track: str, index: int, body: bytes, location: asyncio.Future[str]
    ) -> None:
        msn, part = self.record.to_position(index)
        last = part == PARTS_PER_SEGMENT - 1 and msn % 2 == 0
        query = f"duration_us={round(self.record.part_duration_s * 1e6)}&independent={part == 0}&last={last}".lower()
        path = f"/v1/streams/{self.stream.name}/tracks/{track}/parts/{msn}/{part}?{query}"
        upload = Upload(track, index, body, "", Outcome(time.time(), 0, 0, 0, False, "", f"PUT {path}: no reply yet"))
        self.record.uploads.append(upload)
        headers = {"authorization": f"Bearer {self.cluster.ingest_token}"}
        response = await origin.send_request("PUT", path, headers, body, REQUEST_TIMEOUT_S)
        upload.location, upload.outcome = response.headers.get("location", ""), Outcome.from_response(response)
        if response.succeeded and not location.done():
            location.set_result(upload.location)

    async def play_live(self, viewer: int, edges: list[str], track: str, path: str) -> None:
        """With one edge, always keeps a blocking reload open. With several, changes edge on every reload."""
        clients = self._connect_edges(PROTOCOLS[viewer % len(PROTOCOLS)])
        continuous = len(edges) == 1
        next_index: int | None = None
        while True:
            edge = self.generator.choice(edges)
            awaited_index = next_index if continuous or self.generator.random() < 0.5 else None
            query = (
                ""
                if awaited_index is None
                else "?_HLS_msn={}&_HLS_part={}".format(*self.record.to_position(awaited_index))
            )
            query += "&_HLS_skip=YES" if query and self.generator.random() < 0.7 else ""
            timeout_s = REQUEST_TIMEOUT_S if continuous or viewer % 2 else 1
            response = await clients[edge].send_request(
                "GET", path + query, {"accept-encoding": "gzip"}, None, timeout_s
            )
            text = decode_text(response) if response.succeeded else ""
            self.record.playlists.append(
                PlaylistRequest(
                    viewer, continuous, edge, track, path, awaited_index, text, Outcome.from_response(response)
                )
            )
            if not text:
                await asyncio.sleep(0.04)
                continue
            playlist = parse_media_playlist(path, text)
            self._note_segments(track, playlist)
            last_index = self.record.to_index(playlist.last_position)
            for part in playlist.parts:
                index = self.record.to_index(part.position)
                if index >= min(last_index, next_index or 0):
                    self._spawn_task(
                        self._fetch_media(clients[edge], edge, track, range(index, index + 1), part.path, "listing")
                    )
            next_index = last_index + 1
            if viewer % 2:
                edge = self.generator.choice(edges)
                self._spawn_task(
                    self._fetch_media(
                        clients[edge], edge, track, range(next_index, next_index + 1), playlist.hint_path, "hint"
                    )
                )

    def _note_segments(self, track: str, playlist: MediaPlaylist) -> None:
        self.segment_paths |= {(track, segment.msn): segment.path for segment in playlist.segments if segment.path}

    async def _play_rewinds(self, protocol: str) -> None:
        clients = self._connect_edges(protocol)
        while True:
            await asyncio.sleep(0.1)
            track = self.generator.choice(list(PART_BYTES))
            if count := len(self.locations[track]):
                index = self.generator.choice([count - 1, self.generator.randrange(count)])
                self._spawn_task(self._fetch_history(clients, track, index, self.generator.random() < 0.3))

    async def _fetch_history(self, clients: dict[str, Client], track: str, index: int, whole_segment: bool) -> None:
        edge = self.generator.choice(list(clients))
        msn, part = self.record.to_position(index)
        path, indexes = self.locations[track][index], range(index, index + 1)
        if whole_segment and (track, msn) in self.segment_paths:
            path, indexes = self.segment_paths[track, msn], range(index - part, index - part + PARTS_PER_SEGMENT)
        await self._fetch_media(clients[edge], edge, track, indexes, path, "rewind")

    async def _fetch_media(
        self,
        client: Client,
        edge: str,
        track: str,
        indexes: range,
        path: str,
        source: Literal["hint", "listing", "rewind"],
    ) -> None:
        offset = self.generator.randrange(4000) if self.generator.random() < 0.1 else 0
        response = await client.send_request(
            "GET", path, {"range": f"bytes={offset}-"} if offset else {}, None, REQUEST_TIMEOUT_S
        )
        self.record.media.append(
            MediaRequest(
                edge,
                track,
                indexes,
                offset,
                source,
                len(response.body),
                compute_digest(response.body),
                Outcome.from_response(response),
            )
        )
