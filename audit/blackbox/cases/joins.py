"""New viewers: of streams that an edge does not prefetch, of a restarted edge, and on slow links."""

import asyncio
import contextlib
import itertools
import signal
import socket
import time
from urllib.parse import urlsplit

import h11

from ..faults import Injector
from ..fixture import Case, Stream
from ..links import Network
from ..record import Record, Topology
from ..traffic import PART_BYTES, Traffic
from .load import report_violations, run_faults


async def check_unwatched_streams(case: Case) -> None:
    """Each of 12 live streams gets its first viewer at each edge, while origins and shields fail."""
    cluster, network = case.cluster, Network()
    await network.install_proxies(cluster)
    origins, shields = [node.name for node in cluster.origins], [node.name for node in cluster.shields]
    topologies = [Topology(time.time())]
    streams = [await case.create_stream(" ".join(PART_BYTES)) for _ in range(12)]
    for stream in streams:
        # With HTTP/1.1, each hedge to a paused origin is a handshake, and their burst at its return stalls the audit.
        stream.origins = [cluster.connect(origin, "http2") for origin in cluster.origins]
    workloads = [Traffic(stream, Record(0, origins, shields, topologies, 0, 0.333333)) for stream in streams]
    injector = Injector(cluster, network, workloads[0].record, case.generator)

    async def join_stream(viewer: int, traffic: Traffic, edge: str) -> None:
        await asyncio.sleep(3 + viewer * 0.55)
        try:
            path = await traffic.stream.get_playlist_path("v1", "master" if viewer % 4 < 2 else "dvr")
        except RuntimeError as error:
            case.expect(False, f"at {time.time() - topologies[0].start:.2f} s: {error}")
            return
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(traffic.play_live(viewer, [edge], "v1", path), 3)
        first = next((request.outcome for request in traffic.record.playlists if request.viewer == viewer), None)
        case.expect(first and first.succeeded and first.ended - first.sent < 1, f"first playlist at {edge}: {first}")

    async def inject_faults() -> None:
        await asyncio.sleep(6)
        for shield in cluster.shields:
            await run_faults(injector.pause_nodes([(await cluster.sort_origins())[0], shield], 3))
            await run_faults(injector.restart_node(shield, 1, "empty"))
            await run_faults(injector.cut_links([shield], cluster.origins, "both", 3))

    pairs = list(itertools.product(workloads, [edge.name for edge in cluster.edges]))
    case.generator.shuffle(pairs)
    for traffic in workloads:
        traffic.start_publisher()
        await asyncio.sleep(0.03)
    try:
        await asyncio.gather(inject_faults(), *(join_stream(viewer, *pair) for viewer, pair in enumerate(pairs)))
    finally:
        await asyncio.gather(*(traffic.stop() for traffic in workloads))
        report_violations(case, *(traffic.record for traffic in workloads))


async def check_restarted_edge_with_silent_shield(case: Case) -> None:
    """A restarted edge lists the whole window within its first second, whichever shield is paused."""
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(300))
    await stream.get_playlist_path(entry="dvr")
    for shield in cluster.shields:
        shield.send_signal(signal.SIGSTOP)
        await cluster.replace_nodes(*cluster.edges)
        await asyncio.sleep(1)
        start = time.time()
        for playlist in await asyncio.gather(*(stream.get_playlist(entry="dvr") for _ in range(12))):
            case.expect_equal([segment.msn for segment in playlist.segments], list(range(300)))
        case.expect(time.time() - start < 1, f"dvr.m3u8 took {time.time() - start:.2f} s")
        shield.send_signal(signal.SIGCONT)
        await asyncio.sleep(1.5)


async def check_slow_viewers(case: Case) -> None:
    """An idle edge refuses nobody, although each of its viewers reads below the stream's bitrate."""
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0), 300_000)
    path, deadline = await stream.get_playlist_path(), time.time() + 22
    async with asyncio.TaskGroup() as viewers:
        for index in range(1, 60):
            for _ in range(3):
                viewers.create_task(read_slowly(stream, case.generator.randint(40_000, 250_000), deadline))
            await stream.publish_part(("v0", *divmod(index, 6)), 300_000)
            client = case.cluster.connect(case.cluster.edges[0], case.protocol)
            case.expect_status(await client.get(path), 200)
            client.close()
            await asyncio.sleep(1 / 3)


async def read_slowly(stream: Stream, bytes_per_s: int, deadline: float) -> None:
    """Requests the newest part repeatedly. The small receive buffer keeps the backlog at the edge."""
    loop, codec = asyncio.get_running_loop(), h11.Connection(h11.CLIENT)
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16_384)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
        connection.setblocking(False)
        await loop.sock_connect(connection, ("127.0.0.1", urlsplit(stream.case.cluster.edges[0].http_url).port))
        while time.time() < deadline:
            key, body = max(stream.bodies), bytearray()
            request = h11.Request(method="GET", target=stream.locations[key], headers=[("host", "localhost")])
            await loop.sock_sendall(connection, codec.send(request) + codec.send(h11.EndOfMessage()))
            while not isinstance(event := codec.next_event(), h11.EndOfMessage):
                if isinstance(event, h11.Response):
                    if not stream.case.expect_equal(event.status_code, 200):
                        return
                elif isinstance(event, h11.Data):
                    body += event.data
                    await asyncio.sleep(len(event.data) / bytes_per_s)
                else:
                    codec.receive_data(await loop.sock_recv(connection, 16_384))
            stream.case.expect(body == stream.bodies[key], f"WRONG BYTES: {key}")
            codec.start_next_cycle()
