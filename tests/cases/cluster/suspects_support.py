"""A CMAF client for the gateway, a command runner and a programmable TCP proxy. CMAF input needs ffmpeg."""

from __future__ import annotations

import asyncio
import struct
import subprocess
import sys
from dataclasses import dataclass

from audit_support import *
from run_names import create_run_path

IS_CONTROL = "--control" in sys.argv
ARGUMENTS = [argument for argument in sys.argv[1:] if argument != "--control"]


def split_boxes(data: bytes) -> list[tuple[bytes, bytes]]:
    """Returns the type and the bytes of each top-level ISO BMFF box."""
    boxes, offset = [], 0
    while offset + 8 <= len(data):
        size, box_type = struct.unpack_from(">I4s", data, offset)
        boxes.append((box_type, data[offset : offset + size]))
        offset += max(size, 8)
    return boxes


@dataclass
class CmafTrack:
    init: bytes
    segments: list[list[bytes]]  # The fragments of each 2 s segment.


def encode_track(duration_s: int, width=320, frames_per_fragment=10) -> CmafTrack:
    """Encodes H.264 at 30 frames a second, with a key frame every 2 s."""
    command = (
        f"ffmpeg -v error -nostdin -f lavfi -i testsrc2=s={width}x180:r=30:d={duration_s} -c:v libx264 -threads 1 -preset ultrafast "
        f"-tune zerolatency -g 60 -sc_threshold 0 -b:v 200k -f mp4 -frag_duration {frames_per_fragment * 33_300} "
        "-movflags +cmaf+empty_moov+delay_moov+default_base_moof+frag_keyframe -"
    )
    boxes = split_boxes(subprocess.run(command.split(), check=True, capture_output=True).stdout)
    init = b"".join(box for box_type, box in boxes if box_type in (b"ftyp", b"moov"))
    fragments = [boxes[index][1] + boxes[index + 1][1] for index in range(len(boxes)) if boxes[index][0] == b"moof"]
    fragment_count = 60 // frames_per_fragment
    assert len(fragments) == duration_s // 2 * fragment_count, (
        f"ffmpeg wrote {len(fragments)} fragments for duration_s={duration_s}"
    )
    return CmafTrack(
        init, [fragments[index : index + fragment_count] for index in range(0, len(fragments), fragment_count)]
    )


class CmafEncoder:
    """Uploads one track to the gateway in real time, with one chunked PUT per segment, and records each status."""

    def __init__(self, cluster: Cluster, track: CmafTrack, track_name="video", stream="final") -> None:
        self.cluster, self.track, self.track_name, self.stream = cluster, track, track_name, stream
        self.statuses: dict[int, int] = {}  # segment index -> status, or 0 without a reply
        self.port, self.run_path = cluster.ports["gateway-1"] + 1, create_run_path(stream, "cmaf", track_name)

    async def upload_file(self, file_name: str, chunks: list[bytes], due_times: list[float]) -> int:
        writer = None
        try:
            async with asyncio.timeout(30):
                reader, writer = await asyncio.open_connection(HOST, self.port)
                writer.write(
                    f"PUT /v1/cmaf/{self.run_path}/{self.track_name}/{file_name} HTTP/1.1\r\nHost: {HOST}\r\n"
                    f"Authorization: Bearer {self.cluster.tokens['ingest']}\r\nTransfer-Encoding: chunked\r\n\r\n".encode()
                )
                reply = asyncio.create_task(reader.readline())
                for chunk, due_time in zip(chunks, due_times):
                    await asyncio.wait([reply], timeout=max(0, due_time - get_time()))
                    if not reply.done():
                        writer.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
                if not reply.done():
                    writer.write(b"0\r\n\r\n")
                return int((await reply).split()[1])
        except TRANSPORT_ERRORS + (IndexError,):
            return 0
        finally:
            if writer:
                writer.close()

    async def upload_track(self, get_delay_s=lambda media_time_s: 0.0) -> None:
        """`get_delay_s` returns the delivery delay of the fragment that ends at `media_time_s`."""
        start_time, tasks = get_time(), []
        init_upload = asyncio.create_task(self.upload_file("init.mp4", [self.track.init], [0]))
        for index, fragments in enumerate(self.track.segments):
            media_times_s = [2 * index + 2 * (number + 1) / len(fragments) for number in range(len(fragments))]
            due_times = [start_time + time_s + get_delay_s(time_s) for time_s in media_times_s]
            await asyncio.sleep(due_times[0] - get_time())
            tasks.append(asyncio.create_task(self.upload_segment(index, due_times)))
            await asyncio.sleep(0.02)
        await asyncio.gather(init_upload, *tasks)

    async def upload_segment(self, index: int, due_times: list[float]) -> None:
        self.statuses[index] = await self.upload_file(f"{index + 1}.m4s", self.track.segments[index], due_times)

    def list_lost_fragments(self, published: bytes) -> list[tuple[int, int]]:
        """Returns (segment, fragment) for each fragment of a request with status 200 whose media data is not in `published`."""
        # The gateway cuts a fragment that is longer than the part target.
        data = b"".join(box[8:] for box_type, box in split_boxes(published) if box_type == b"mdat")
        return [
            (index, number)
            for index, status in sorted(self.statuses.items())
            if status == 200
            for number, fragment in enumerate(self.track.segments[index])
            if split_boxes(fragment)[1][1][8:] not in data
        ]


async def fetch_stream_state(cluster: Cluster, stream="final") -> dict | None:
    response = await Publisher(cluster, stream).send_ingest("", "GET")
    return json.loads(response.body) if response.status == 200 else None


async def wait_for_empty_spool(cluster: Cluster, timeout_s=30.0) -> None:
    async def is_spool_empty() -> bool:
        return (await cluster.get_metrics("gateway-1")).get("gateway_spool_bytes") == 0

    await wait_until(is_spool_empty, timeout_s)
    await asyncio.sleep(1)


async def fetch_published_media(cluster: Cluster, track_name="video", stream="final") -> tuple[bytes, Playlist]:
    """Returns all segments and parts that the track's rewind playlist names at edge-1, joined, and that playlist."""
    state = await fetch_stream_state(cluster, stream)
    directory = f"/live/{stream}/{state['epoch']}/{track_name}/"
    response = await cluster.fetch_from_edge("edge-1", directory + "dvr.m3u8")
    assert response.is_success, f"{directory}dvr.m3u8: {response.describe()}"
    playlist = parse_playlist(response.body.decode())
    uris = [uri for msn, uri in playlist.segments.items() if msn not in playlist.gaps]
    uris += [uri for position, uri in playlist.parts.items() if position // PARTS_PER_SEGMENT not in playlist.segments]
    responses = [await cluster.fetch_from_edge("edge-1", directory + uri) for uri in uris]
    assert all(response.is_success for response in responses), f"a listed file of {directory} is not fetchable"
    return b"".join(response.body for response in responses), playlist


async def run_command(cluster: Cluster, *arguments: str, config="livetier.toml", timeout_s=30.0) -> tuple[int, str]:
    """Runs a `livetier` subcommand, and returns its exit status and its output."""
    process = await asyncio.create_subprocess_exec(
        BINARY,
        *arguments,
        "--config",
        config,
        cwd=cluster.directory,
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    try:
        output, _ = await asyncio.wait_for(process.communicate(), timeout_s)
    finally:
        if process.returncode is None:
            process.kill()
    return process.returncode, output.decode().strip()


@dataclass
class ProxiedConnection:
    """Index 0 is the direction from the client to the server."""

    accepted_at: float
    chunk_counts: list[int]
    is_held: list[bool]
    is_dropped: bool = False  # Undelivered bytes are lost, as when the sender's machine fails.


class TcpProxy:
    """Forwards `listen_port` to `target_port` in this event loop, with a delay, a rate limit and per-connection holds."""

    def __init__(self, listen_port: int, target_port: int, delay_s=0.0) -> None:
        self.listen_port, self.target_port, self.delay_s = listen_port, target_port, delay_s
        self.upload_bytes_per_s: float | None = None  # Both rates apply to each connection.
        self.download_bytes_per_s: float | None = None
        self.connections: list[ProxiedConnection] = []
        self.holds_new_connections = False

    async def start(self) -> TcpProxy:
        self.server = await asyncio.start_server(self.handle_connection, HOST, self.listen_port)
        return self

    async def forward_bytes(self, reader, writer, connection: ProxiedConnection, direction: int) -> None:
        chunks: asyncio.Queue = asyncio.Queue(64)

        async def read_chunks() -> None:
            try:
                while data := await reader.read(4096):
                    connection.chunk_counts[direction] += 1
                    await chunks.put((get_time() + self.delay_s, data))
            except OSError:
                pass
            await chunks.put((get_time() + self.delay_s, b""))

        task, first_held_time = asyncio.create_task(read_chunks()), None
        try:
            while True:
                due_time, data = await chunks.get()
                await asyncio.sleep(due_time - get_time())
                # After a retransmission timeout TCP resends the oldest segment alone, and later ones a round trip afterwards.
                if first_held_time and due_time > first_held_time + 0.5:
                    first_held_time = await asyncio.sleep(2 * self.delay_s)
                while connection.is_held[direction]:
                    first_held_time = first_held_time or due_time
                    await asyncio.sleep(0.005)
                if not data or connection.is_dropped:
                    return writer.write_eof()
                writer.write(data)
                await writer.drain()
                if bytes_per_s := (self.upload_bytes_per_s, self.download_bytes_per_s)[direction]:
                    await asyncio.sleep(len(data) / bytes_per_s)
        except OSError:
            pass
        finally:
            task.cancel()

    async def handle_connection(self, reader, writer) -> None:
        connection = ProxiedConnection(get_time(), [0, 0], [self.holds_new_connections] * 2)
        self.connections.append(connection)
        upstream_writer = None
        try:
            upstream_reader, upstream_writer = await asyncio.open_connection(HOST, self.target_port)
            await asyncio.gather(
                self.forward_bytes(reader, upstream_writer, connection, 0),
                self.forward_bytes(upstream_reader, writer, connection, 1),
            )
        except (OSError, asyncio.CancelledError):
            pass
        finally:
            self.connections.remove(connection)
            writer.close()
            if upstream_writer:
                upstream_writer.close()


async def start_with_proxies(cluster: Cluster, links: list[tuple[str, str]]) -> list[TcpProxy]:
    """Starts the cluster with a TcpProxy in place of the standard proxy of each (source, target) link."""
    await cluster.start(excluded_names=cluster.names)
    proxies = []
    for index, (source, target) in enumerate(links):
        standard_port, target_port = cluster.links[cluster.link_indices[source, target]]
        proxies.append(await TcpProxy(BASE_PORT + 100 + index, target_port).start())
        path = cluster.directory / f"{source}.toml"
        path.write_text(path.read_text().replace(f'"{HOST}:{standard_port}"', f'"{HOST}:{proxies[-1].listen_port}"'))
    for name in cluster.names:
        cluster.start_node(name)
    assert await cluster.wait_until_ready(cluster.names, 30), "the nodes are not ready after 30 s"
    return proxies
