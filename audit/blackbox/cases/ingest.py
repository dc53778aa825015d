"""The ingest API: each request, parameter and reply."""

import asyncio
import json

from ..client import Headers, Response, iterate_chunks
from ..fixture import Case, Stream, build_definition


async def check_definition(case: Case) -> None:
    stream = await case.create_stream("v0 v1 a0")
    case.expect_status(await stream.put_definition(), 200)
    case.expect_status(await stream.put_definition(target_duration_s=2.0, window_s=7200.0), 200)
    case.expect_error(await stream.put_definition(window_s=60), 409)
    case.expect_error(await stream.put_definition(tracks=stream.definition["tracks"][::-1]), 409)
    state = json.loads((await stream.send_ingest("GET")).body)
    for name in ("target_duration_s", "part_target_s", "window_s"):
        case.expect_equal(state[name], stream.definition[name])
    for actual, expected in zip(state["tracks"], stream.definition["tracks"], strict=True):
        case.expect(expected.items() <= actual.items() and {"next_msn", "next_part"} <= set(actual), actual)
    await stream.publish_part(("v0", 5, 0))
    case.expect_status(await stream.put_definition(), 200)
    case.expect_equal(await stream.get_positions(), [(5, 1), (5, 0), (5, 0)])


async def check_preconditions(case: Case) -> None:
    """A request that could be meant for an earlier section, writer or stream needs a precondition."""
    stream = await case.create_stream()
    path, definition = f"/v1/streams/{stream.name}", json.dumps(stream.definition).encode()

    async def send_once(method: str, suffix: str, body: bytes = b"", headers: Headers | None = None) -> Response:
        token = case.cluster.admin_token if method == "DELETE" else case.cluster.ingest_token
        headers = {"authorization": f"Bearer {token}"} | (headers or {})
        return await case.generator.choice(stream.origins).send_request(method, path + suffix, headers, body)

    async def expect_precondition(name: str, method: str, suffix: str, body: bytes = b"") -> None:
        case.expect_error(await send_once(method, suffix, body), 428)
        state = await send_once("GET", "")
        epoch = {"livetier-epoch": json.loads(state.body).get("epoch")}
        if name == "livetier-revision" and state.status == 200:
            case.expect_error(await send_once(method, suffix, body, epoch), 428)
        headers = epoch if name == "livetier-epoch" else {name: state.headers[name]}
        case.expect_status(await send_once(method, suffix, body, headers), 200, 201)

    case.expect_status(await send_once("PUT", "/tracks/v0/parts/0/0?duration_us=1000", b"first"), 201)
    await expect_precondition("livetier-revision", "PUT", "/tracks/v0/init", b"second section")
    for _ in range(2):
        case.expect_status(await send_once("POST", "/discontinuity"), 200)
    await expect_precondition("livetier-revision", "PUT", "/tracks/v0/parts/1/0?duration_us=1000", b"second")
    await expect_precondition("livetier-revision", "POST", "/end")
    case.expect_status(await send_once("DELETE", ""), 200)
    await expect_precondition("livetier-revision", "PUT", "", definition)
    await expect_precondition("livetier-epoch", "DELETE", "")


async def check_invalid_definitions(case: Case) -> None:
    stream = Stream(case, build_definition(["v0"]))
    track = stream.definition["tracks"][0]
    for body in (b"", b"{", b"[]", b"{}", b"null", b"\xff", b"[" * 50000):
        case.expect_error(await stream.send_ingest("PUT", "", body), 400)
    injection = 'x"\n#EXT-X-ENDLIST'
    invalid_fields: dict[str, list[object]] = {
        "name": ["", "..", "a/b", "a b", "a?b", "x" * 5000, injection],
        "kind": ["text", 1],
        "bandwidth": [-1, "high"],
        "codecs": [injection],
        "resolution": [injection],
        "language": [injection],
    }
    invalid_settings: dict[str, list[object]] = {
        "target_duration_s": [0, -2, "2", 1e30],
        "part_target_s": [0, -1, 3, 1e300, None],
        "window_s": [0, -1, 1e30],
        "tracks": [
            [],
            [track, track],
            *([track | {name: value}] for name, values in invalid_fields.items() for value in values),
        ],
    }
    for name, values in invalid_settings.items():
        for value in values:
            case.expect_error(await stream.put_definition(**{name: value}), 400)
    case.expect_error(await stream.send_ingest("GET"), 404)
    for name in ("..", "%2e%2e", "a%2Fb", "a%00b", "a%0Ab", "x" * 5000):
        case.expect_error(await Stream(case, stream.definition, name).put_definition(), 400, 404)


async def check_names(case: Case) -> None:
    for name in ("Cup_Final", "cup_final", "2027", "a.b", "test_" + "0123456789" * 5):
        stream = await case.create_stream("1080p60 video_Hi v-2.5M 0 init audio-en", f"{name}-{case.protocol}")
        for track in stream.definition["tracks"]:
            await stream.publish_part((track["name"], 0, 0), last=True)
        await stream.verify_window()


async def check_tokens(case: Case) -> None:
    stream = await case.create_stream()
    token = case.cluster.ingest_token
    requests = [("PUT", ""), ("GET", ""), ("DELETE", ""), ("POST", "/end"), ("POST", "/discontinuity")]
    requests += [("PUT", "/tracks/v0/init"), ("PUT", "/tracks/v0/parts/0/0?duration_us=1000"), ("GET", "-unknown")]
    for method, suffix in requests:
        body = b"x" * 300_000 if method == "PUT" else None
        for value in ("Bearer", "Bearer x", f"Bearer {token[:-1]}", f"Bearer {token}0", token):
            case.expect_error(await stream.send_ingest(method, suffix, body, {"authorization": value}), 401)
        case.expect_error(
            await stream.origins[0].send_request(method, f"/v1/streams/{stream.name}{suffix}", {}, body), 401
        )
    case.expect_error(await stream.send_ingest("DELETE"), 401)
    case.expect_status(await stream.send_ingest("GET", headers={"authorization": f"bearer {token}"}), 200)
    case.expect_equal(await stream.get_positions(), [(0, 0)])


async def check_unknown_targets(case: Case) -> None:
    stream = Stream(case, build_definition(["v0"]))
    case.expect_error(await stream.put_part(("v0", 0, 0), b"x"), 404)
    case.expect_error(await stream.put_init(), 404)
    case.expect_error(await stream.delete_stream(), 404)
    for suffix in ("/end", "/discontinuity"):
        case.expect_error(await stream.send_ingest("POST", suffix), 404)
    for edge in stream.edges:
        for entry in ("master.m3u8", "dvr.m3u8", "manifest.mpd"):
            case.expect_status(await edge.get(f"/live/{stream.name}/{entry}"), 404)
    await stream.put_definition()
    for edge in stream.edges:
        case.expect_status(await edge.get(f"/live/{stream.name}/master.m3u8"), 200)
    case.expect_error(await stream.put_part(("v9", 0, 0), b"x"), 404)
    case.expect_error(await stream.put_init("v9"), 404)
    case.expect_error(await stream.put_part(("v0", 7, 0), b"x"), 409, next_part=0)
    await stream.put_init()
    case.expect_error(await stream.put_part(("v0", 8, 1), b"x"), 409, next_part=0)
    case.expect_status(await stream.put_part(("v0", 9, 0), b"x"), 201)


async def check_invalid_parameters(case: Case) -> None:
    stream = await case.create_stream()
    invalid: dict[str, list[object]] = {
        "duration_us": [None, "", 0, -1, "x", 1.5, 334001, 1 << 32 | 1000, 1 << 64],
        "independent": ["maybe"],
        "last": ["2"],
        "date": ["today", "2027-13-01T00:00:00Z", "2027-01-01"],
    }
    for name, values in invalid.items():
        for value in values:
            case.expect_error(await stream.put_part(("v0", 0, 0), b"x", None, **{name: value}), 400)
    for position in ("x/0", "0/x", "-1/0", "0/-1", f"{1 << 64}/0", "1.5/0"):
        case.expect_error(await stream.send_ingest("PUT", f"/tracks/v0/parts/{position}?duration_us=1000", b"x"), 400)
    for part in (1 << 16, 1 << 32):
        case.expect_error(await stream.put_part(("v0", 0, part), b"x"), 400, 409)
    case.expect_error(await stream.put_part(("v0", 0, 0), b""), 400)
    case.expect_error(await stream.send_ingest("PUT", "/tracks/v0/init", b""), 400)
    case.expect_equal(await stream.get_positions(), [(0, 0)])


async def check_retries_and_conflicts(case: Case) -> None:
    stream = await case.create_stream("v0 a0")
    key = ("v0", 10, 0)
    case.expect_status(await stream.put_part(key, b"first", independent=None), 201)
    for _ in range(5):
        case.expect_status(await stream.put_part(key, b"first", independent=False, last=False), 200)
    conflicts = [
        stream.put_part(key, b"other", independent=False),
        stream.put_part(key, b"first", independent=True),
        stream.put_part(key, b"first", independent=False, last=True),
        stream.put_part(key, b"first", independent=False, duration_us=333332),
        *(stream.put_part(("v0", *position), b"x") for position in [(10, 2), (11, 1), (12, 0), (9, 0)]),
    ]
    for response in await asyncio.gather(*conflicts):
        case.expect_error(response, 409, next_msn=10, next_part=1)
    for msn in (9, 11):
        case.expect_error(await stream.put_part(("a0", msn, 0), b"x"), 409, next_msn=10, next_part=0)
    await stream.publish_part(("v0", 11, 0), last=True)
    for msn in (10, 11):
        case.expect_error(await stream.put_part(("v0", msn, 1), b"x"), 409, next_msn=12, next_part=0)
    case.expect_status(await stream.put_part(key, b"first", independent=False), 200)
    case.expect_equal([part.independent for part in (await stream.get_playlist()).parts], [False, True])
    await stream.verify_window()


async def check_chunked_and_cut_uploads(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    for part, headers in enumerate([{}, {"content-length": "100000"}, {"expect": "100-continue"}], 1):
        key = ("v0", 0, part)
        held = asyncio.create_task(stream.select_edge().get((await stream.get_playlist()).hint_path))
        await stream.put_part(key, iterate_chunks([b"x" * 50000], 0.2, cut=True), headers)
        case.expect_equal(await stream.get_positions(), [(0, part)])
        case.expect(not held.done(), "a cut upload released the hint")
        chunks = [case.generator.randbytes(size) for size in (1, 49999, 50000)]
        case.expect_status(await stream.put_part(key, iterate_chunks(chunks, 0.1), headers), 201)
        case.expect_status(await stream.put_part(key, b"".join(chunks)), 200)
        case.expect_body(await held, b"".join(chunks))


async def check_stalled_upload(case: Case) -> None:
    stream = await case.create_stream()
    stream.origins = stream.origins[:1]
    stalled = asyncio.create_task(stream.put_part(("v0", 0, 0), iterate_chunks([b"sl", b"ow"], 2)))
    await asyncio.sleep(0.3)
    case.expect_status(await stream.put_part(("v0", 0, 0), b"fast"), 201)
    case.expect_error(await stalled, 409)
    await stream.verify_window()


async def check_racing_uploads(case: Case) -> None:
    stream = await case.create_stream()
    for msn in range(20):
        bodies = [case.generator.randbytes(20000) for _ in range(6)] if msn % 2 else [b"same"] * 6
        responses = await asyncio.gather(*(stream.put_part(("v0", msn, 0), body) for body in bodies))
        expected = [201, *[409 if msn % 2 else 200] * 5]
        case.expect_equal(sorted(response.status for response in responses), sorted(expected))
    await stream.verify_window()


async def check_sizes(case: Case) -> None:
    stream = await case.create_stream()
    for index, size in enumerate([1, 2, 16383, 16384, 16385, 65535, 65536, 65537, 1 << 20, 16 << 20]):
        await stream.publish_part(("v0", *divmod(index, 5)), size, last=index % 5 == 4)
    case.expect_error(await stream.put_part(("v0", 2, 0), bytes((16 << 20) + 1)), 413)
    case.expect_error(await stream.put_part(("v0", 2, 0), iterate_chunks([bytes(1 << 20)] * 65)), 413)
    case.expect_error(
        await stream.put_part(("v0", 2, 0), iterate_chunks([bytes(1 << 20)] * 65), {"content-length": str(65 << 20)}),
        413,
    )
    case.expect_error(await stream.put_init(body=bytes((256 << 10) + 1)), 413)
    await stream.verify_window()


async def check_writers(case: Case) -> None:
    stream = Stream(case, build_definition(["v0"]))
    await stream.put_definition()
    await stream.put_init(body=b"init a", query="?writer=a")
    await stream.put_init(body=b"init b", query="?writer=b")
    for msn, (owner, other) in enumerate([("a", "b"), ("b", "a"), ("a", "b")]):
        await stream.publish_part(("v0", msn, 0), writer=owner)
        case.expect_error(await stream.put_part(("v0", msn, 0), b"x", writer=other), 409)
        case.expect_status(await stream.put_part(("v0", msn, 0), stream.bodies["v0", msn, 0], writer=other), 200, 409)
        for writer in (other, None):
            case.expect_error(
                await stream.put_part(("v0", msn, 1), b"x", writer=writer), 409, next_msn=msn, next_part=1
            )
        await stream.publish_part(("v0", msn, 1), writer=owner)
    for segment, owner in zip((await stream.get_playlist()).segments, "aba", strict=True):
        case.expect_body(await stream.select_edge().get(segment.init_path), f"init {owner}".encode())
    await stream.verify_window()


async def check_writers_with_shared_init(case: Case) -> None:
    stream = await case.create_stream("v0 v1")
    for msn, writers in enumerate([("enc-1", "enc-1"), ("Backup_2", "enc-1"), ("Backup_2", "Backup_2")]):
        for track, writer in zip(("v0", "v1"), writers, strict=True):
            await stream.publish_part((track, msn, 0), writer=writer)
    timelines = [
        [(entry.date, entry.discontinuity_count) for entry in (await stream.get_playlist(track)).segments]
        for track in ("v0", "v1")
    ]
    case.expect_equal(*timelines)
    await stream.verify_window()


async def check_init_change(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_part(("v0", 0, 0))
    replacement = case.generator.randbytes(256 << 10)
    await stream.put_init(body=replacement)
    await stream.publish_part(("v0", 0, 1))
    await stream.publish_part(("v0", 1, 0))
    await stream.put_init(body=replacement)
    await stream.publish_part(("v0", 2, 0))
    segments = (await stream.get_playlist()).segments
    for segment, body in zip(segments, (b"init v0", replacement, replacement), strict=True):
        case.expect_body(await stream.select_edge().get(segment.init_path), body)
    case.expect_equal(segments[2].discontinuity_count, segments[1].discontinuity_count)
