"""Closed segments and old parts, whose bytes beyond the first 64 KiB yield to live parts."""

import asyncio
import contextlib
import http.client
import itertools
import time
from urllib.parse import urlsplit

from ..client import Client, Http2Client
from ..cluster import PROTOCOLS, wait_until
from ..fixture import Case, Stream
from ..links import Network

PREFIX_BYTES = 1 << 16
SMALL_WINDOW_BYTES = 20_000
# An edge does not defer bodies in a connection's first second.
CONNECTION_AGE_S = 1.5


async def check_segments_beside_live_parts(case: Case) -> None:
    """Old media is whole and live parts are on time, on shared connections and behind readers that do not read."""
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(8), size=400_000)
    await stream.publish_segments(range(8, 30))
    segments = (await stream.get_playlist(entry="dvr")).segments[:8]
    files = [(segment.path, stream.join_segment("v0", segment.msn)) for segment in segments]
    files += [(stream.locations["v0", msn, 3], stream.bodies["v0", msn, 3]) for msn in range(4)]
    await cluster.replace_nodes(*cluster.edges)
    await cluster.wait_until_ready(*cluster.edges)

    # More readers than worker threads, so that each bulk queue begins with a body that cannot be sent.
    port = urlsplit(cluster.edges[0].http_url).port
    frozen_readers = [http.client.HTTPConnection("127.0.0.1", port, timeout=10) for _ in range(6)]
    for reader in frozen_readers:
        reader.request("GET", await stream.get_playlist_path())
        reader.getresponse().read()
    clients = await open_established_clients(stream)
    frozen_path, frozen_body = files[0]
    for reader in frozen_readers:
        reader.request("GET", frozen_path)

    deadline = time.time() + 15
    async with asyncio.TaskGroup() as tasks:
        for client in clients * 2:
            tasks.create_task(read_old_media(case, client, files, deadline))
        for index in range(180, 220):
            hint_path, key = (await stream.get_playlist()).hint_path, ("v0", *divmod(index, 6))
            waiters = asyncio.gather(*(client.get(hint_path) for client in clients))
            await asyncio.sleep(0.3)
            upload = await stream.publish_part(key, 200_000)
            for response in await waiters:
                case.expect_body(response, stream.bodies[key])
                case.expect(response.ended - upload.ended < 1, f"D3: late: {response}")
    for reader in frozen_readers:
        with contextlib.closing(reader):
            case.expect(reader.getresponse().read() == frozen_body, f"WRONG BYTES for a frozen reader: {frozen_path}")


async def check_segments_with_shield_failures(case: Case) -> None:
    """P1b and P4a: shields fail while a cold segment crosses a slow link to the edge."""
    cluster, network = case.cluster, Network()
    await network.install_proxies(cluster)
    stream, edge = await case.create_stream(), cluster.edges[0]
    await stream.publish_segments(range(3), size=1_000_000)
    await stream.publish_segments(range(3, 30))
    segments = (await stream.get_playlist(entry="dvr")).segments
    directions = [(shield.name, edge.name) for shield in cluster.shields]

    async def wait_for_bytes(byte_count: int) -> None:
        def count_bytes() -> int:
            return sum(network.byte_counts[direction] for direction in directions)

        target_count = count_bytes() + byte_count
        await wait_until(lambda: count_bytes() >= target_count, f"{byte_count} bytes at {edge.name}", 5)

    for msn, victims in enumerate([cluster.shields[:1], cluster.shields[1:], cluster.shields]):
        path, body = segments[msn].path, stream.join_segment("v0", msn)
        await cluster.replace_nodes(edge)
        await cluster.wait_until_ready(*cluster.nodes)
        clients = await open_established_clients(stream)
        # With its first part cached, the response starts at once. A miss that has not started may get 503.
        case.expect_body(await clients[0].get(stream.locations["v0", msn, 0]), stream.bodies["v0", msn, 0])
        for direction in directions:
            network.conditions[direction].bytes_per_s = 3_000_000
        readers = asyncio.gather(*(client.get(path) for client in clients))
        await wait_for_bytes(len(body) // 2)
        # Otherwise the proxies would still deliver the bytes that they have buffered.
        for shield in victims:
            network.conditions[shield.name, edge.name].reset = True
        await cluster.kill_nodes(*victims)
        failure_time = time.time()
        for direction in directions:
            network.conditions[direction].bytes_per_s = 0
        for response in await readers:
            case.expect(response.status == 200 and body.startswith(response.body), f"not a prefix: {response}")
            case.expect(response.ended - failure_time < 6.5, f"held too long: {response}")
            if len(victims) < len(cluster.shields):
                case.expect_body(response, body)
            else:
                case.expect(not response.complete, f"a truncated body is complete: {response}")
                case.note += f"{len(response.body)} of {len(body)} bytes. "
        for direction in directions:
            network.conditions[direction].reset = False
        cluster.start_nodes(*victims)
        await cluster.wait_until_ready(*cluster.nodes)
        await asyncio.sleep(1)
        for client in clients:
            case.expect_body(await client.get(path), body)


async def open_established_clients(stream: Stream) -> list[Client]:
    """Returns admitted clients of the first edge: one for each protocol, and one with a small HTTP/2 window."""
    case, path = stream.case, await stream.get_playlist_path()
    clients = [case.cluster.connect(case.cluster.edges[0], protocol) for protocol in (*PROTOCOLS, "http2")]
    assert isinstance(clients[-1], Http2Client)
    clients[-1].stream_window_bytes = SMALL_WINDOW_BYTES
    for client in clients:
        case.expect_status(await client.get(path), 200)
    await asyncio.sleep(CONNECTION_AGE_S)
    return clients


async def read_old_media(case: Case, client: Client, files: list[tuple[str, bytes]], deadline: float) -> None:
    """Alternates between whole files and ranges. On HTTP/2, every fifth request follows a cancelled one."""
    for index in itertools.count():
        if time.time() > deadline:
            return
        path, body = case.generator.choice(files)
        if index % 5 == 4 and isinstance(client, Http2Client):
            cancelled = await client.send_request("GET", path, timeout_s=0.003)
            case.expect(body.startswith(cancelled.body), f"not a prefix: {cancelled}")
        if index % 2:
            length = case.generator.choice([PREFIX_BYTES - 1, PREFIX_BYTES, PREFIX_BYTES + 1, len(body) // 2])
            start = case.generator.randrange(len(body) - length)
            response = await client.get(path, {"range": f"bytes={start}-{start + length - 1}"})
            case.expect_body(response, body[start : start + length], 206)
        else:
            response = await client.get(path)
            case.expect_body(response, body)
        case.expect(response.started - response.sent < 1, f"P3a: started late: {response}")
        case.expect_duration(response, 0, 3)
        await asyncio.sleep(0.1)
