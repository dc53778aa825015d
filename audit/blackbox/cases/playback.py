"""Playlists, blocking requests, hints, ranges and steering at the edges."""

import asyncio
import json
import re
from urllib.parse import urlsplit

from ..client import Response
from ..fixture import Case
from ..playlist import decode_text, parse_attributes, parse_multivariant


async def check_multivariant_playlist(case: Case) -> None:
    for tracks in ("v2 a0 v0 v1 a1", "v0", "a0 a1"):
        stream = await case.create_stream(tracks)
        definitions = stream.definition["tracks"]
        expected = [track for track in definitions if track["kind"] == "video"] or definitions
        for track in tracks.split():
            await stream.publish_part((track, 3, 0))
        response = await stream.select_edge().get(f"/live/{stream.name}/master.m3u8?CMCD=bl%3D0&steering=false")
        case.expect_equal(response.headers.get("content-type"), "application/vnd.apple.mpegurl")
        variants, renditions = parse_multivariant("", decode_text(response))
        for variant, definition in zip(variants, expected, strict=True):
            case.expect("://" not in variant["URI"] and definition["codecs"] in variant["CODECS"], variant)
            case.expect(int(variant["BANDWIDTH"]) >= definition["bandwidth"], variant)
            case.expect_equal(variant.get("RESOLUTION"), definition.get("resolution"))
            case.expect(
                all(entry["GROUP-ID"] == variant["AUDIO"] and entry["LANGUAGE"] == "en" for entry in renditions),
                renditions,
            )
        first, *others = tracks.split()
        reports = (await stream.get_playlist(first)).reports
        case.expect_equal(reports, {await stream.get_playlist_path(track): (3, 0) for track in others})
        await stream.verify_window()


async def check_blocking_reloads(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_segments(range(10, 12))
    await stream.publish_part(("v0", 12, 0))
    path = await stream.get_playlist_path()
    invalid = [
        "_HLS_part=0",
        "_HLS_msn=x",
        "_HLS_msn=-1",
        "_HLS_msn=",
        "_HLS_msn=12&_HLS_part=x",
        "_HLS_msn=15",
        "_HLS_msn=15&_HLS_part=0",
    ]
    for query in [*invalid, f"_HLS_msn={(1 << 64) - 1}", f"_HLS_msn={1 << 64}"]:
        response = await stream.select_edge().get(f"{path}?{query}")
        case.expect_status(response, 400)
        case.expect_duration(response, 0, 1)
    for query in (
        "_HLS_msn=0",
        "_HLS_msn=11",
        "_HLS_msn=11&_HLS_part=6",
        "_HLS_msn=11&_HLS_part=99999",
        "_HLS_part=0&x&_HLS_msn=12",
    ):
        case.expect_equal((await stream.get_playlist(query=f"?{query}")).last_position, (12, 0))
    steps = [
        ("12&_HLS_part=1", 12, 1, False),
        ("12&_HLS_part=2", 13, 0, False),
        ("13", 13, 1, True),
        ("13&_HLS_part=50", 14, 0, False),
        ("14", 15, 0, False),
    ]
    for query, msn, part, last in steps:
        held = [
            asyncio.create_task(stream.get_playlist(query=f"?_HLS_msn={query}", entry=entry))
            for entry in ("master", "dvr") * 3
        ]
        await asyncio.sleep(0.4)
        case.expect(not any(task.done() for task in held), f"_HLS_msn={query} was not held")
        await stream.publish_part(("v0", msn, part), last=last)
        case.expect_equal({playlist.last_position for playlist in await asyncio.gather(*held)}, {(msn, part)})


async def check_advance_limits(case: Case) -> None:
    """Requests at the limits of the specification are held: two segments, or 3 s of parts, ahead."""
    for target_s, part_count in ((2, 6), (6, 18), (4, 4), (1, 10)):
        duration_us = target_s * 1_000_000 // part_count
        stream = await case.create_stream(target_duration_s=target_s, part_target_s=duration_us / 1e6)
        await stream.publish_segments(range(1), part_count=part_count, duration_us=duration_us)
        await stream.publish_part(("v0", 1, 0), duration_us=duration_us)
        msn, part = divmod(part_count + 3_000_000 // duration_us - 1, part_count)
        queries = ["2", "3", "2&_HLS_part=0", f"{msn}&_HLS_part={part}"]
        held = asyncio.gather(*(stream.get_playlist(query=f"?_HLS_msn={query}") for query in queries))
        await asyncio.sleep(0.3)
        for index in range(part_count + 1, 4 * part_count + 1):
            await stream.publish_part(("v0", *divmod(index, part_count)), duration_us=duration_us)
        await held


async def check_idle_connections(case: Case) -> None:
    """A client that does not retry can reuse its connection after a pause of 40 s."""
    connections = []
    for node in (case.cluster.edges[0], case.cluster.origins[0]):
        for url in (node.http_url, node.admin_url):
            connections.append(await asyncio.open_connection("127.0.0.1", urlsplit(url).port))
    for pause_s in (0, 40):
        await asyncio.sleep(pause_s)
        for reader, writer in connections:
            writer.write(b"HEAD /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
            case.expect(await reader.read(9999), f"{writer.get_extra_info('peername')} closed an idle connection")


async def check_hold_timeout(case: Case) -> None:
    for target_s in (1, 2):
        stream = await case.create_stream(target_duration_s=target_s)
        await stream.publish_segments(range(1), part_count=3 * target_s)
        await stream.publish_part(("v0", 1, 0))
        path, hint_path = await stream.get_playlist_path(), (await stream.get_playlist()).hint_path
        paths = [
            hint_path,
            *(f"{path}?_HLS_msn={query}" for query in ("1&_HLS_part=1", "1&_HLS_part=3", "2&_HLS_part=0", "2")),
        ]
        for response in await asyncio.gather(*(stream.select_edge().get(path) for path in paths)):
            case.expect_status(response, 503)
            case.expect_duration(response, 3 * target_s - 0.5, 3 * target_s + 0.5)
        await stream.publish_part(("v0", 1, 1))
        await stream.verify_window()


async def check_requests_before_first_part(case: Case) -> None:
    stream = await case.create_stream()
    held = [asyncio.create_task(stream.get_playlist(query=query)) for query in ("", "?_HLS_msn=5000&_HLS_part=0")]
    await asyncio.sleep(0.5)
    await stream.publish_part(("v0", 5000, 0))
    case.expect_equal([playlist.last_position for playlist in await asyncio.gather(*held)], [(5000, 0)] * 2)


async def check_ranges_and_head(case: Case) -> None:
    stream = await case.create_stream()
    await stream.put_init(body=(init := case.generator.randbytes(3000)))
    await stream.publish_segments(range(1), size=3000)
    segment = (await stream.get_playlist()).segments[0]
    media = {
        segment.path: stream.join_segment("v0", 0),
        segment.parts[1].path: stream.bodies["v0", 0, 1],
        segment.init_path: init,
    }
    for path, body in media.items():
        edge, size = stream.select_edge(), len(body)
        response = await edge.send_request("HEAD", path)
        case.expect_body(response, b"")
        case.expect_equal(response.headers.get("content-length"), str(size))
        ranges = {
            "0-": (0, size),
            "0-0": (0, 1),
            "-1": (size - 1, size),
            "-99999": (0, size),
            "2999-6000": (2999, min(size, 6001)),
            "5-9007199254740991": (5, size),
        }
        for text, (start, end) in ranges.items():
            response = await edge.get(f"{path}?CMCD=x", {"range": f"bytes={text}", "accept-encoding": "gzip"})
            case.expect_body(response, body[start:end], 206)
            case.expect_equal(response.headers.get("content-range"), f"bytes {start}-{end - 1}/{size}")
        for text in (f"{size}-", f"{size + 1}-{size + 9}", "-0"):
            response = await edge.get(path, {"range": f"bytes={text}"})
            case.expect_status(response, 416)
            case.expect_equal(response.headers.get("content-range"), f"bytes */{size}")
        for text in ("bytes=0-1,5-6", "items=0-1", "bytes=x", "bytes=9-1", f"bytes={1 << 70}-"):
            response = await edge.get(path, {"range": text})
            case.expect(
                response.status in (400, 416) or (response.status == 200 and response.body == body),
                f"{text}: {response}",
            )


async def check_growing_segment(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_segments(range(1))
    for msn in (1, 2):
        await stream.publish_part(("v0", msn, 0))
    path = (await stream.get_playlist()).segments[1].path.replace("s1.", "s2.")
    whole = asyncio.create_task(stream.select_edge().get(path))
    starts = (100, 2000, 5000)
    tails = [
        asyncio.create_task(stream.select_edge().get(path, {"range": f"bytes={start}-9007199254740991"}))
        for start in starts
    ]
    for key in (("v0", 2, 1), ("v0", 2, 2), ("v0", 3, 0)):
        await asyncio.sleep(0.4)
        upload = await stream.publish_part(key)
    body = stream.join_segment("v0", 2)
    case.expect_body(await whole, body)
    case.expect(whole.result().started < upload.sent, "a growing segment was not streamed")
    for start, task in zip(starts, tails, strict=True):
        case.expect_body(await task, body[start:], 206)
    abandoned = await stream.select_edge().get(path.replace("s2.", "s3."))
    case.expect(not abandoned.succeeded, f"an open segment was marked complete: {abandoned}")
    case.expect_duration(abandoned, 0, 6.5)


async def check_cancelled_waiters(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    hint_path, edge = (await stream.get_playlist()).hint_path, stream.select_edge()
    waiters = [
        asyncio.create_task(edge.send_request("GET", hint_path, timeout_s=10 if index % 2 else 0.5))
        for index in range(40)
    ]
    head = asyncio.create_task(edge.send_request("HEAD", hint_path))
    ranged = asyncio.create_task(edge.get(hint_path, {"range": "bytes=10-19"}))
    await asyncio.sleep(3)
    await stream.publish_part(("v0", 0, 1), 200_000)
    for response in (await asyncio.gather(*waiters))[1::2]:
        case.expect_body(response, stream.bodies["v0", 0, 1])
    case.expect_body(await head, b"")
    case.expect_body(await ranged, stream.bodies["v0", 0, 1][10:20], 206)


async def check_headers_and_methods(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_segments(range(4))
    edge, path, location = stream.select_edge(), await stream.get_playlist_path(), stream.locations["v0", 0, 0]
    for target, status, cache_control in [
        (path, 200, "no-store"),
        (location, 200, "immutable"),
        (f"{path}?_HLS_part=1", 400, "no-store"),
        ("/missing", 404, "no-store"),
    ]:
        response = await edge.get(target, {"origin": "https://player.example", "cookie": "x" * 4000})
        case.expect_status(response, status)
        case.expect_equal(response.headers.get("access-control-allow-origin"), "*")
        case.expect(cache_control in response.headers.get("cache-control", ""), response.headers)
        case.expect_body(await edge.send_request("HEAD", target), b"", status)
    for accepted, expected in [("gzip, deflate, br", "gzip"), ("gzip;q=0", None), ("br", None)]:
        case.expect_equal(
            (await edge.get(path, {"accept-encoding": accepted})).headers.get("content-encoding"), expected
        )
    preflight = await edge.send_request(
        "OPTIONS",
        location,
        {
            "origin": "https://player.example",
            "access-control-request-method": "GET",
            "access-control-request-headers": "range",
        },
    )
    case.expect_status(preflight, 200, 204)
    case.expect(
        re.search(r"\*|range", preflight.headers.get("access-control-allow-headers", ""), re.IGNORECASE),
        preflight.headers,
    )
    for method in ("PUT", "POST", "DELETE"):
        case.expect_status(await edge.send_request(method, location, body=b"x" * 2000), 405)
    for target in (
        "/live/../cluster.json",
        "/live/%2e%2e/%2e%2e/cluster.json",
        "/live//master.m3u8",
        "/live/%ff/master.m3u8",
        "/metrics",
        f"{location}/x",
        "/" + "x" * 6000,
    ):
        case.expect_status(await edge.get(target), 400, 404, 414, 431)
    await stream.verify_window()


async def check_unusual_http1_clients(case: Case) -> None:
    """HTTP/1.0 has no chunks, so it must never get a body that only the close of the connection ends."""

    async def exchange_bytes(request: str, half_close: bool = False) -> bytes:
        reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(base_url).port)
        for line in request.encode().splitlines(keepends=True):
            writer.write(line)
            await asyncio.sleep(0.01)
        if half_close:
            writer.write_eof()
        reply = await reader.read()
        writer.close()
        return reply

    stream, base_url = await case.create_stream(), case.cluster.edges[0].http_url
    for msn in range(2):
        await stream.publish_part(("v0", msn, 0), 500_000)
    path, body = (await stream.get_playlist()).segments[0].path, stream.bodies["v0", 0, 0]
    closing = f"GET {base_url}{path} HTTP/1.1\r\nHOST: localhost\r\nConnection: Close\r\n\r\n"
    upgrade = (
        f"GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: h2c\r\nContent-Length: 0\r\n\r\n"
    )
    case.expect_equal((await exchange_bytes(upgrade * 2 + closing)).count(body), 3)
    case.expect_equal((await exchange_bytes(f"GET {path} HTTP/1.0\r\n\r\n", half_close=True)).count(body), 1)
    head = (await exchange_bytes(f"GET {path.replace('s0.', 's1.')} HTTP/1.0\r\n\r\n")).partition(b"\r\n\r\n")[0]
    case.expect(b" 200 " not in head, head)


async def check_steering_pathways(case: Case) -> None:
    stream = await case.create_stream("v0 v1 a0")
    for track in ("v0", "v1", "a0"):
        await stream.publish_part((track, 0, 0))
    for entry in ("master", "dvr"):
        text = decode_text(await stream.select_edge().get(f"/live/{stream.name}/{entry}.m3u8?steering=true"))
        variants, renditions = parse_multivariant("", text)
        hosts = {variant["PATHWAY-ID"]: str(urlsplit(variant["URI"]).hostname) for variant in variants}
        # Each provider has a pathway, and a spare one for its second edge.
        case.expect_equal((len(hosts), len(variants), len(renditions)), (4, 8, 4))
        providers = {f"{node.name}.localhost": node.provider for node in case.cluster.edges}
        case.expect({"a", "b"} <= set(hosts) and set(hosts.values()) == set(providers), hosts)
        case.expect(all(providers[host] == pathway.partition(".")[0] for pathway, host in hosts.items()), hosts)
        for attributes in variants + renditions:
            case.expect_status(await fetch_url(case, attributes["URI"]), 200)
        manifest = json.loads(
            (await fetch_url(case, find_steering_url(text) + "&_HLS_pathway=%22a%22&_HLS_throughput=1000")).body
        )
        case.expect(manifest["VERSION"] == 1 and manifest["TTL"] > 0, manifest)
        case.expect({"a", "b"} <= set(manifest["PATHWAY-PRIORITY"]) <= set(hosts), manifest)


def find_steering_url(text: str) -> str:
    return parse_attributes(text.partition("#EXT-X-CONTENT-STEERING:")[2].partition("\n")[0])["SERVER-URI"]


async def fetch_url(case: Case, url: str) -> Response:
    target = urlsplit(url)
    client = case.cluster.connect_url(f"{target.scheme}://{target.netloc}", case.protocol)
    return await client.get(f"{target.path}?{target.query}")
