"""A publisher for any stream definition, manifest parsers and a rate-limiting proxy for the delivery cases."""

from __future__ import annotations

import asyncio
import json
import multiprocessing
import os
import random
import socket
import sys
import time
from dataclasses import dataclass, field
from xml.etree import ElementTree

from audit_support import BASE_PORT, HOST, Cluster, Publisher, Response

IS_CONTROL = "--control" in sys.argv
MPD_NAMESPACE = {"mpd": "urn:mpeg:dash:schema:mpd:2011"}
PROXY_CHUNK_BYTES = 16384


class StreamWriter:
    """Sends single ingest requests. Tracks whose names start with "a" are audio tracks."""

    def __init__(self, cluster: Cluster, name: str, tracks: list[str], **definition) -> None:
        self.cluster, self.name, self.tracks = cluster, name, tracks
        self.definition = {"target_duration_s": 2, "part_target_s": 0.5, "segment_duration_us": 2_000_000, **definition}
        self.publisher = Publisher(cluster, stream=name)
        self.publisher.hedge_delay_s = 3.0
        self.send_ingest = self.publisher.send_ingest
        self.epoch = ""

    async def send_checked(self, suffix: str, method="PUT", body=b"") -> Response:
        response = await self.send_ingest(suffix, method, body)
        assert response.is_success, f"{method} {self.name}{suffix}: {response.status} {response.body[:250]!r}"
        return response

    async def create_stream(self) -> None:
        tracks = [
            {
                "name": track,
                "kind": "audio" if track[0] == "a" else "video",
                "bandwidth": 400_000 * (index + 1),
                "codecs": "mp4a.40.2" if track[0] == "a" else "avc1.64001e",
            }
            for index, track in enumerate(self.tracks)
        ]
        await self.send_checked("", body=json.dumps({**self.definition, "tracks": tracks}).encode())
        self.epoch = json.loads((await self.send_checked("", "GET")).body)["epoch"]
        for track in self.tracks:
            await self.put_init(track, f"{track} initialization section 1".encode())

    async def put_init(self, track: str, body: bytes) -> None:
        await self.send_checked(f"/tracks/{track}/init", body=body)

    def format_part_query(self, msn: int, part: int, part_count: int, extra_query: str) -> str:
        duration_us = self.definition["segment_duration_us"] // part_count
        return f"{msn}/{part}?duration_us={duration_us}&independent={int(part == 0)}&last={int(part == part_count - 1)}{extra_query}"

    async def put_part(
        self, track: str, msn: int, part: int, part_count=4, body: bytes | None = None, extra_query=""
    ) -> Response:
        query = self.format_part_query(msn, part, part_count, extra_query)
        return await self.send_checked(f"/tracks/{track}/parts/{query}", body=body or random.randbytes(1000))

    async def put_segments(self, tracks: list[str], msns, part_count=4, part_bytes=100) -> None:
        """Sends whole segments in batches of at most 256 parts."""
        queries = [self.format_part_query(msn, part, part_count, "") for msn in msns for part in range(part_count)]
        for start in range(0, len(queries), 256):
            for track in tracks:
                body = b"".join(
                    f"{query} {part_bytes}\n".encode() + random.randbytes(part_bytes)
                    for query in queries[start : start + 256]
                )
                await self.send_checked(f"/tracks/{track}/parts", "POST", body)

    def get_track_path(self, track: str) -> str:
        return f"/live/{self.name}/{self.epoch}/{track}/"


@dataclass
class SegmentEntry:
    discontinuity_sequence: int
    init: str | None = None
    date: str | None = None
    duration_s: float | None = None
    is_gap: bool = False
    parts: list = field(default_factory=list)  # (URI, duration in seconds)


@dataclass
class MediaPlaylist:
    media_sequence: int = 0
    discontinuity_sequence: int = 0
    skipped_count: int = 0
    segments: dict = field(default_factory=dict)  # msn -> SegmentEntry
    hint: str | None = None
    has_ended: bool = False


def parse_media_playlist(text: str) -> MediaPlaylist:
    playlist, msn, sequence, init, date, is_gap = MediaPlaylist(), 0, 0, None, None, False
    for line in text.splitlines():
        tag, _, value = line.partition(":")
        uri = line.partition('URI="')[2].partition('"')[0]
        if tag == "#EXT-X-MEDIA-SEQUENCE":
            playlist.media_sequence = msn = int(value)
        elif tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
            playlist.discontinuity_sequence = sequence = int(value)
        elif tag == "#EXT-X-SKIP":
            playlist.skipped_count = int(value.partition("=")[2])
            msn += playlist.skipped_count
        elif tag == "#EXT-X-DISCONTINUITY":
            sequence += 1
        elif tag == "#EXT-X-MAP":
            init = uri
        elif tag == "#EXT-X-PROGRAM-DATE-TIME":
            date = value
        elif tag == "#EXT-X-GAP":
            is_gap = True
        elif tag == "#EXT-X-PART":
            entry = playlist.segments.setdefault(msn, SegmentEntry(sequence, init, date))
            entry.parts.append((uri, float(value.partition("=")[2].partition(",")[0])))
        elif tag == "#EXTINF":
            entry = playlist.segments.setdefault(msn, SegmentEntry(sequence, init, date))
            entry.duration_s, entry.is_gap = float(value.rstrip(",")), is_gap
            msn, date, is_gap = msn + 1, None, False
        elif tag == "#EXT-X-PRELOAD-HINT":
            playlist.hint = uri
        elif tag == "#EXT-X-ENDLIST":
            playlist.has_ended = True
    return playlist


async def fetch_media_playlist(writer: StreamWriter, edge: str, track: str, name="dvr.m3u8") -> MediaPlaylist:
    response = await writer.cluster.fetch_from_edge(edge, writer.get_track_path(track) + name)
    assert response.is_success, f"{track}/{name}: {response.describe()}"
    return parse_media_playlist(response.body.decode())


def list_segment_templates(manifest: bytes, track: str) -> list[dict]:
    """Returns the attributes of the SegmentTemplate of `track` in each period that has the track."""
    path = f"mpd:Period/mpd:AdaptationSet/mpd:Representation[@id='{track}']/mpd:SegmentTemplate"
    return [template.attrib for template in ElementTree.fromstring(manifest).findall(path, MPD_NAMESPACE)]


def find_segment_template(manifest: bytes, track: str, msn: int) -> dict | None:
    """Returns the SegmentTemplate of the last period that starts at or before segment `msn`."""
    templates = [
        template for template in list_segment_templates(manifest, track) if int(template["startNumber"]) <= msn
    ]
    return templates[-1] if templates else None


def run_limited_proxies(links: list[tuple[int, int]], bytes_per_s: float, byte_count) -> None:
    """Forwards each (listen_port, target_port). All responses share `bytes_per_s` in turns of 16 KiB."""
    link_free_at = 0.0

    async def forward_bytes(reader, writer, is_limited: bool) -> None:
        nonlocal link_free_at
        try:
            while data := await reader.read(PROXY_CHUNK_BYTES):
                if is_limited:
                    byte_count.value += len(data)
                    # The allowance of 5 ms compensates for the resolution of the timer.
                    link_free_at = max(link_free_at, time.monotonic() - 0.005) + len(data) / bytes_per_s
                    await asyncio.sleep(link_free_at - time.monotonic())
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        finally:
            writer.close()

    async def handle_connection(reader, writer, target_port: int) -> None:
        # Small buffers keep the unsent bytes at the sender, as a link with a short queue does.
        upstream_socket = socket.socket()
        upstream_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, PROXY_CHUNK_BYTES)
        upstream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        upstream_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        upstream_socket.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_connect(upstream_socket, (HOST, target_port))
            upstream_reader, upstream_writer = await asyncio.open_connection(
                sock=upstream_socket, limit=PROXY_CHUNK_BYTES // 2
            )
        except OSError:
            upstream_socket.close()
            return writer.close()
        await asyncio.gather(
            forward_bytes(reader, upstream_writer, False), forward_bytes(upstream_reader, writer, True)
        )

    async def serve_links() -> None:
        parent_pid = os.getppid()
        for port, target_port in links:
            await asyncio.start_server(
                lambda reader, writer, target=target_port: handle_connection(reader, writer, target), HOST, port
            )
        while os.getppid() == parent_pid:
            await asyncio.sleep(0.1)

    asyncio.run(serve_links())


def limit_inbound_rate(cluster: Cluster, node: str, mbit_per_s: float):
    """Routes the upstream links of `node`, which must not be running, through one link of `mbit_per_s`.

    Returns a shared counter of the bytes that the link has carried. The proxy ends with this process.
    """
    path = cluster.directory / f"{node}.toml"
    text, links = path.read_text(), []
    for (source, _), index in cluster.link_indices.items():
        if source == node:
            proxy_port, target_port = cluster.links[index]
            links.append((BASE_PORT + 100 + index, target_port))
            text = text.replace(f'advertise = "{HOST}:{proxy_port}"', f'advertise = "{HOST}:{links[-1][0]}"')
    path.write_text(text)
    context = multiprocessing.get_context("spawn")
    byte_count = context.RawValue("q", 0)
    context.Process(target=run_limited_proxies, args=(links, mbit_per_s * 125_000, byte_count), daemon=True).start()
    return byte_count
