"""Collapsing, streaming, truncation and bursts of demand."""

import asyncio
import itertools
import signal
import socket
import time
from functools import partial
from urllib.parse import urlsplit

from ..cluster import PROTOCOLS, retry_request
from ..fixture import Case, Key, Stream
from ..links import Network


async def check_one_fetch_per_shield(case: Case) -> None:
    """P5a and D1 from the bytes on the links, through miss storms and restarts of all edges."""
    cluster, network = case.cluster, Network()
    await network.install_proxies(cluster)
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    for index in range(1, 36):
        hint_path, key = (await stream.get_playlist()).hint_path, ("v0", *divmod(index, 6))
        waiters = asyncio.gather(
            *(edge.get(f"{hint_path}?viewer={viewer}") for edge in stream.edges for viewer in range(5))
        )
        await asyncio.sleep(0.2)
        await stream.publish_part(key, 400_000)
        for response in await waiters:
            case.expect_body(response, stream.bodies[key])
    media_bytes = sum(map(len, stream.bodies.values()))
    for edge in cluster.edges:
        ratio = sum(network.byte_counts[shield.name, edge.name] for shield in cluster.shields) / media_bytes
        case.expect(1 <= ratio <= 1.1, f"D1: {edge.name} received {ratio:.2f} times the media")
    for _ in range(3):
        await cluster.replace_nodes(*cluster.edges)
        await read_concurrently(stream, list(stream.bodies) * 4, retry_s=4)
        await stream.verify_window()
    await expect_one_fetch(stream)
    for shield in cluster.shields:
        ratio = sum(network.byte_counts[origin.name, shield.name] for origin in cluster.origins) / media_bytes
        case.expect(0 < ratio <= 1.1, f"P5a: {shield.name} received {ratio:.2f} times the media")
    case.expect_equal(
        sum(network.byte_counts[edge.name, origin.name] for edge in cluster.edges for origin in cluster.origins), 0
    )


async def check_one_fetch_beyond_memory(case: Case) -> None:
    """P5a from the origins' counters, for a fast publisher of more bytes than the caches hold."""
    cluster = case.cluster
    cluster.add_settings("[shield]\ncache_mib = 128")
    await cluster.stop()
    await cluster.start()
    tracks = ["v0", "v1", "v2", "v3"]
    stream = await case.create_stream(" ".join(tracks))
    stream.origins = [cluster.connect(node) for node in cluster.origins]
    stream.edges = [cluster.connect(node) for node in cluster.edges]
    await asyncio.gather(*(stream.publish_segments(range(10), track, 2_000_000) for track in tracks))
    await stream.verify_window()
    for node in cluster.shields + cluster.edges:
        headers = {"authorization": f"Bearer {cluster.admin_token}"}
        case.expect_status(
            await cluster.connect(node, "admin").send_request("POST", "/v1/cache/evict", headers), 200, 204
        )
    await stream.verify_parts()
    await expect_one_fetch(stream)


async def check_live_after_history(case: Case) -> None:
    """The first parts after a burst of history are listed and delivered on time."""
    stream = await case.create_stream("v0 a0")
    for track in ("v0", "a0"):
        await stream.publish_segments(range(50), track)
    for index in range(300, 312):
        hint = asyncio.create_task(stream.select_edge().get((await stream.get_playlist()).hint_path))
        await asyncio.sleep(1 / 3)
        key = ("v0", *divmod(index, 6))
        upload = await stream.publish_part(key, 200_000)
        case.expect_body(await hint, stream.bodies[key])
        case.expect(hint.result().ended - upload.ended < 1, f"late: {hint.result()}")
    await stream.verify_window()
    await expect_one_fetch(stream)


async def check_streaming_and_truncation(case: Case) -> None:
    """D2 and P1b: a part crosses a slow link, and then the shields fail in mid-transfer."""
    cluster, network = case.cluster, Network()
    await network.install_proxies(cluster)
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    clients = [cluster.connect(cluster.edges[0], protocol) for protocol in PROTOCOLS]
    for origin, shield in itertools.product(cluster.origins, cluster.shields):
        network.conditions[origin.name, shield.name].bytes_per_s = 1_000_000
    for part, victims in enumerate([[], cluster.shields[:1], cluster.shields[1:], cluster.shields], 1):
        hint_path, key = (await stream.get_playlist()).hint_path, ("v0", 0, part)
        waiters = asyncio.gather(*(client.get(hint_path) for client in clients))
        await stream.publish_part(key, 1_500_000)
        await asyncio.sleep(0.6)
        await cluster.kill_nodes(*victims)
        for response in await waiters:
            case.expect(response.body and stream.bodies[key].startswith(response.body), f"not a prefix: {response}")
            case.expect(response.ended - response.started > 0.2, f"not streamed: {response}")
            if len(victims) < len(cluster.shields):
                case.expect_body(response, stream.bodies[key])
            else:
                case.expect(not response.complete, f"a truncated body is complete: {response}")
        cluster.start_nodes(*victims)
        await asyncio.sleep(5)
        await stream.verify_parts(retry_s=10)


async def check_rewind_surge(case: Case) -> None:
    """A burst of cold reads gets bytes or a quick 503, and everything within 3 s of its end."""
    cluster, stream = case.cluster, await case.create_stream()
    stream.edges = [cluster.connect(edge) for edge in cluster.edges]
    await stream.publish_segments(range(60), size=200_000)
    await cluster.replace_nodes(*cluster.shields, *cluster.edges)
    await cluster.wait_until_ready(*cluster.nodes)
    responses = await asyncio.gather(*(stream.select_edge().get(path) for path in stream.locations.values()))
    for response, body in zip(responses, stream.bodies.values(), strict=True):
        case.expect_status(response, 200, 503)
        case.expect(response.started - response.sent < 1.5, f"queued too long: {response}")
        case.expect(response.status == 503 or response.body == body, f"wrong bytes: {response}")
    case.note = f"{sum(response.status == 503 for response in responses)} of {len(responses)} refused"
    await stream.verify_parts(retry_s=3)


async def check_misses_behind_paused_tier(case: Case) -> None:
    """A miss that no upstream answers is refused within 1.5 s, and a partly cached segment never completes."""
    cluster, stream = case.cluster, await case.create_stream()
    await stream.publish_segments(range(20))
    segments = (await stream.get_playlist(entry="dvr")).segments
    for tier in (cluster.origins, cluster.shields):
        await cluster.replace_nodes(*cluster.shields, *cluster.edges)
        await cluster.wait_until_ready(*cluster.nodes)
        edge = stream.select_edge()
        await edge.get(stream.locations["v0", 0, 0])
        for node in tier:
            node.send_signal(signal.SIGSTOP)
        partly_cached = asyncio.create_task(edge.get(segments[0].path))
        for msn in range(1, 6):
            for response in await asyncio.gather(
                edge.get(stream.locations["v0", msn, 3]), edge.get(segments[msn].path)
            ):
                case.expect_status(response, 503)
                case.expect_duration(response, 0, 1.5)
        case.expect(not (await partly_cached).succeeded, partly_cached.result())
        case.expect_duration(partly_cached.result(), 0, 6.5)
        for node in tier:
            node.send_signal(signal.SIGCONT)
        await stream.verify_parts(retry_s=1)


async def check_frozen_readers(case: Case) -> None:
    stream = await case.create_stream()
    stream.edges = stream.edges[:1]
    await stream.publish_part(("v0", 0, 0))
    hint_path = (await stream.get_playlist()).hint_path
    sockets = [
        socket.create_connection(("127.0.0.1", urlsplit(case.cluster.edges[0].http_url).port or 0)) for _ in range(200)
    ]
    for frozen in sockets:
        frozen.sendall(f"GET {hint_path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode() * 3)
    for part in range(1, 6):
        await stream.publish_part(("v0", 0, part), 4_000_000)
        response = await case.cluster.connect(case.cluster.edges[0]).get(stream.locations["v0", 0, part])
        case.expect_body(response, stream.bodies["v0", 0, part])
        case.expect_duration(response, 0, 1)
    for frozen in sockets:
        frozen.close()
    await stream.verify_window()


async def check_join_burst(case: Case) -> None:
    """1,000 new connections to one idle edge are far below its capacity, so none may be refused."""
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    hint_path = (await stream.get_playlist()).hint_path
    for part, protocol in enumerate(("http1", "https1", "http1"), 1):
        edge = case.cluster.connect(case.cluster.edges[0], protocol)
        waiters = asyncio.gather(*(edge.get(hint_path) for _ in range(1000)))
        await asyncio.sleep(0.5 * (3 - part))
        await stream.publish_part(("v0", 0, part), 300_000)
        hint_path = (await stream.get_playlist()).hint_path
        for response in await waiters:
            case.expect_body(response, stream.bodies["v0", 0, part])


async def check_many_streams(case: Case) -> None:
    async def publish_stream(index: int) -> Stream:
        tracks = [f"v{number}" for number in range(40 if index == 0 else 2)]
        stream = await case.create_stream(" ".join(tracks))
        await asyncio.gather(*(stream.publish_segments(range(index, index + 2), track, 20_000) for track in tracks))
        return stream

    streams = await asyncio.gather(*map(publish_stream, range(100)))
    await asyncio.gather(*(stream.verify_window() for stream in streams))
    await case.cluster.replace_nodes(*case.cluster.shields, *case.cluster.edges)
    await case.cluster.wait_until_ready(*case.cluster.nodes)
    await asyncio.gather(*(stream.verify_window() for stream in streams))


async def check_live_beside_idle_streams(case: Case) -> None:
    """1,000 abandoned streams must not delay a live one, also when a shield fails or an edge starts."""
    cluster, tracks = case.cluster, [f"v{number}" for number in range(7)]
    # An abandoned stream counts towards the capacity for a minute.
    cluster.add_settings("[origin]\nmax_parts_per_s = 25000")
    await cluster.stop()
    await cluster.start()
    stream = await case.create_stream(" ".join(tracks))

    async def abandon_streams(first: int) -> None:
        idle = Stream(case, stream.definition)
        for index in range(first, first + 50):
            idle.name = f"idle-{index}"
            idle.bodies, idle.locations = {}, {}
            case.expect_status(await idle.put_definition(), 201)
            for track in tracks:
                await idle.put_init(track)
                await idle.publish_part((track, 0, 0))

    await asyncio.gather(*map(abandon_streams, range(0, 1000, 50)))
    for index in range(36):
        if index == 12:
            cluster.shields[0].send_signal(signal.SIGSTOP)
        if index == 24:
            await cluster.replace_nodes(*cluster.edges)
            await asyncio.sleep(1.5)
        key = ("v0", *divmod(index, 6))
        upload = await stream.publish_part(key, 100_000)
        case.expect_equal((await stream.get_playlist()).last_position, key[1:])
        case.expect(time.time() - upload.ended < 1, f"part {index} was listed after {time.time() - upload.ended:.2f} s")
        await asyncio.sleep(1 / 3)


async def expect_one_fetch(stream: Stream) -> None:
    case, part_count = stream.case, len(stream.bodies)
    metrics = [await case.cluster.read_metrics(origin) for origin in case.cluster.origins]
    for shield in case.cluster.shields:
        fetch_count = sum(
            samples[f'livetier_origin_part_fetches_total{{shield="{shield.name}"}}'] for samples in metrics
        )
        case.expect(0 < fetch_count <= part_count, f"{shield.name}: {fetch_count} fetches of {part_count} parts")


async def read_concurrently(stream: Stream, keys: list[Key], retry_s: float) -> None:
    requests = [retry_request(partial(stream.select_edge().get, stream.locations[key]), retry_s) for key in keys]
    for key, response in zip(keys, await asyncio.gather(*requests), strict=True):
        stream.case.expect_body(response, stream.bodies[key])
