"""The rewind window, expiry and the reclamation of disk space."""

import asyncio
import itertools
import json
import signal
import time
from functools import partial

from ..cluster import retry_request
from ..fixture import Case
from .recovery import verify_through_empty_caches


async def check_equal_bytes_during_reclamation(case: Case) -> None:
    """Deleting a stream must not remove equal bytes of another, whenever those are uploaded."""
    cluster, kept, deleted = case.cluster, await case.create_stream(), await case.create_stream()
    await deleted.publish_segments(range(100), size=50_000)
    await deleted.delete_stream()
    start = time.time()
    for index, (key, body) in enumerate(deleted.bodies.items()):
        await asyncio.sleep(start + index * 0.13 - time.time())
        case.expect_status(await retry_request(partial(kept.put_part, key, body), 3), 200, 201)
    await cluster.kill_nodes(case.generator.choice(cluster.origins))
    await verify_through_empty_caches(kept)


async def check_uploads_across_long_pause(case: Case) -> None:
    """An origin is paused in mid-upload for 80 s. Whatever then commits must survive that origin's loss."""
    cluster, origin = case.cluster, case.generator.choice(case.cluster.origins)
    streams = [await case.create_stream() for _ in range(40)]
    uploads = []
    for stream in streams:
        stream.origins = [cluster.connect(origin)]
        uploads.append(asyncio.create_task(stream.put_part(("v0", 0, 0), stream.name.encode())))
        await asyncio.sleep(0)
    origin.send_signal(signal.SIGSTOP)
    await asyncio.gather(asyncio.sleep(80), *uploads)
    origin.send_signal(signal.SIGCONT)
    for stream in streams:
        response = await retry_request(partial(stream.put_part, ("v0", 0, 0), stream.name.encode()), 3)
        case.expect_status(response, 200, 201)
    await cluster.kill_nodes(origin)
    await verify_through_empty_caches(streams[0])
    await asyncio.gather(*(stream.verify_window() for stream in streams))


async def check_full_disks(case: Case) -> None:
    cluster = case.cluster
    cluster.add_settings("[origin]\nmax_disk_bytes = 20000000")
    await cluster.stop()
    await cluster.start()
    stream, filler = await case.create_stream(), await case.create_stream()
    for msn in range(25):
        response = await filler.put_part(("v0", msn, 0), case.generator.randbytes(1_000_000))
        if not response.succeeded:
            break
    case.expect_error(response, 507)
    await verify_through_empty_caches(filler)
    case.expect_status(await filler.delete_stream(), 200, 204)
    deadline = time.time() + 100
    while not (response := await stream.put_part(("v0", 0, 0), bytes(1_000_000))).succeeded and time.time() < deadline:
        await asyncio.sleep(0.5)
    case.expect_status(response, 201)
    await verify_through_empty_caches(stream)


async def check_idle_beyond_window(case: Case) -> None:
    """After a pause longer than the window, the media has expired, but numbering continues."""
    stream, ended = await case.create_stream(window_s=6), await case.create_stream(window_s=6)
    for candidate in (stream, ended):
        await candidate.publish_segments(range(50, 53))
    await ended.send_ingest("POST", "/end")
    await asyncio.sleep(4)
    await verify_through_empty_caches(ended)
    await asyncio.sleep(20)
    case.expect_equal(await stream.get_positions(), [(53, 0)])
    await case.cluster.replace_nodes(case.cluster.edges[0])
    await case.cluster.wait_until_ready(case.cluster.edges[0])
    stream.bodies.clear()
    await stream.publish_segments(range(53, 55))
    await stream.verify_window()
    await verify_through_empty_caches(stream)


async def check_full_window(case: Case) -> None:
    """Two hours of history are listed and fetchable, also after each origin was refilled from a snapshot."""
    cluster, stream = case.cluster, await case.create_stream("v0 v1")
    cluster.add_settings("[origin]\nsnapshot_log_bytes = 500000")
    await cluster.stop()
    await cluster.start()
    for first, track in itertools.product(range(0, 3640, 40), ("v0", "v1")):
        keys = list(itertools.product([track], range(first, first + 40), range(6)))
        stream.bodies |= {key: case.generator.randbytes(500) for key in keys}
        body = b"".join(f"{key[1]}/{key[2]}?duration_us=333333 500\n".encode() + stream.bodies[key] for key in keys)
        response = await stream.send_ingest("POST", f"/tracks/{track}/parts", body)
        stream.locations |= zip(keys, json.loads(response.body)["locations"], strict=True)
    expected = await stream.get_playlist(entry="dvr")
    case.expect(3600 <= len(expected.segments) <= 3603, f"the window has {len(expected.segments)} segments")
    for origin in cluster.origins:
        await cluster.replace_nodes(origin, *cluster.shields, *cluster.edges)
        await cluster.wait_until_ready(*cluster.nodes)
        case.expect_equal((await stream.get_playlist(entry="dvr")).text, expected.text)
    for segment in expected.segments[:-1:7]:
        case.expect_body(await stream.select_edge().get(segment.path), stream.join_segment("v0", segment.msn))
