"""Numbers, dates, discontinuities, the end of a stream, deletion and expiry."""

import asyncio
import time
from datetime import datetime
from itertools import pairwise

from ..fixture import Case
from ..playlist import Segment, parse_attributes


async def check_large_sequence_numbers(case: Case) -> None:
    for first in ((1 << 31) - 1, (1 << 32) - 1, (1 << 53) - 1, (1 << 63) - 1, (1 << 64) - 10):
        stream = await case.create_stream()
        await stream.publish_segments(range(first, first + 2), part_count=2)
        case.expect_equal(await stream.get_positions(), [(first + 2, 0)])
        held = asyncio.create_task(stream.get_playlist(query=f"?_HLS_msn={first + 2}&_HLS_part=0"))
        await asyncio.sleep(0.1)
        await stream.publish_part(("v0", first + 2, 0))
        case.expect_equal((await held).last_position, (first + 2, 0))
        await stream.verify_window()
    stream = await case.create_stream()
    response = await stream.put_part(("v0", (1 << 64) - 1, 0), b"x", last=True)
    if case.expect_status(response, 201, 400) and response.succeeded:
        case.expect_error(await stream.put_part(("v0", 0, 0), b"x"), 409)
        await stream.verify_window()


async def check_uneven_segments(case: Case) -> None:
    """Every edge must reflect an acknowledgement at once, and a hint must name the next part."""
    stream = await case.create_stream()
    hint_path = ""
    for msn, part_count in enumerate([1, 6, 3, 1, 1, 12, 2, 7, 4]):
        explicit_close = case.generator.random() < 0.5
        for part in range(part_count):
            key, last = ("v0", msn, part), explicit_close and part == part_count - 1
            duration_us = min(2_000_000 // part_count, case.generator.randint(290_000, 334_000))
            await stream.publish_part(key, last=last, duration_us=duration_us)
            playlist, response = await asyncio.gather(
                stream.get_playlist(), stream.select_edge().get(hint_path or stream.locations[key])
            )
            case.expect_body(response, stream.bodies[key])
            case.expect_equal((playlist.last_position, bool(playlist.segments[-1].path)), ((msn, part), last))
            case.expect_equal(round(playlist.parts[-1].duration_s * 1e6), duration_us)
            hint_path = playlist.hint_path
    await stream.verify_window()


async def check_overlong_segment(case: Case) -> None:
    """TARGETDURATION is fixed, so a segment that would exceed it must be refused."""
    stream = await case.create_stream()
    for part in range(10):
        case.expect_status(await stream.put_part(("v0", 0, part), b"x"), *([201] if part < 7 else [400, 409]))
    await stream.publish_part(("v0", 1, 0))
    await stream.verify_window()


async def check_other_durations(case: Case) -> None:
    for target_s, part_target_s, part_count in [
        (1, 0.1, 10),
        (1, 0.2, 5),
        (1, 1, 1),
        (2, 0.333334, 6),
        (4, 0.5, 8),
        (6, 1.001, 6),
        (10, 2, 5),
    ]:
        stream = await case.create_stream(target_duration_s=target_s, part_target_s=part_target_s)
        await stream.publish_segments(range(3), part_count=part_count, duration_us=round(part_target_s * 1e6))
        tags = (await stream.get_playlist()).tags
        case.expect_equal(
            (int(tags["TARGETDURATION"]), float(parse_attributes(tags["PART-INF"])["PART-TARGET"])),
            (target_s, part_target_s),
        )
        await stream.verify_window()


async def check_dates(case: Case) -> None:
    dates = [
        "2001-02-03T04:05:06Z",
        "2099-05-01T18:00:00.250Z",
        "2026-05-01T20:00:00.123456%2B02:00",
        "2026-05-01T20:00:00+00:00",
        "1970-01-01T00:00:00Z",
    ]
    for date in [*dates, None]:
        stream = await case.create_stream("v0 v1")
        response = await stream.publish_part(("v0", 0, 0), date=date)
        await asyncio.sleep(0.5)
        await stream.publish_part(("v1", 0, 0))
        await stream.publish_part(("v0", 1, 0), date="2030-01-01T00:00:00Z")
        first, second = (entry.date or 0.0 for entry in (await stream.get_playlist()).segments)
        if date:
            case.expect(
                abs(first - datetime.fromisoformat(date.replace("%2B", "+")).timestamp()) < 0.001,
                f"{date} became {first}",
            )
        else:
            case.expect(
                response.sent - 0.5 <= first <= response.ended,
                f"the default date is {first - response.sent} s from the upload",
            )
        case.expect(abs(second - first - 0.333333) < 0.002, f"the second date is {second - first} s after the first")
        case.expect_equal((await stream.get_playlist("v1")).segments[0].date, first)
        await stream.verify_window()


async def check_discontinuity(case: Case) -> None:
    tracks = ["v0", "v1", "v2", "a0"]
    stream = await case.create_stream(" ".join(tracks))
    await stream.insert_discontinuity()
    await stream.publish_segments(range(100, 102))
    await stream.publish_segments(range(100, 101), "a0")
    await stream.publish_part(("v0", 102, 0))
    await stream.publish_part(("v1", 100, 0))
    held = asyncio.create_task(stream.select_edge().get((await stream.get_playlist("v1")).hint_path))
    for _ in range(3):
        case.expect_equal(await stream.insert_discontinuity(), 103)
    case.expect_equal(await stream.get_positions(), [(103, 0)] * 4)
    for key in (("v0", 102, 1), ("v1", 101, 0)):
        case.expect_error(await stream.put_part(key, b"x"), 409, next_msn=103, next_part=0)
    for track in tracks:
        await stream.publish_part((track, 103, 0), date="2040-01-01T00:00:00Z")
    case.expect_body(await held, stream.bodies["v1", 103, 0])
    timelines = []
    for track, gaps in zip(tracks, ([], [101, 102], [100, 101, 102], [101, 102]), strict=True):
        segments = (await stream.get_playlist(track)).segments
        case.expect_equal([entry.msn for entry in segments if entry.gap], gaps)
        case.expect_equal([entry.discontinuity_count for entry in segments], [0, 0, 0, 1])
        case.expect_equal(segments[-1].date, datetime.fromisoformat("2040-01-01T00:00:00Z").timestamp())
        timelines.append([entry.date for entry in segments])
    case.expect(timelines[0] == timelines[1] == timelines[2], f"the video dates differ: {timelines}")
    case.expect_equal(await stream.insert_discontinuity(), 104)
    await stream.verify_window()


async def check_dates_after_discontinuity(case: Case) -> None:
    stream = await case.create_stream()
    await stream.publish_segments(range(10))
    await stream.publish_part(("v0", await stream.insert_discontinuity(), 0))
    dates = [entry.date or 0.0 for entry in (await stream.get_playlist()).segments]
    case.expect(all(earlier < later for earlier, later in pairwise(dates)), f"a default date steps back: {dates}")
    await stream.publish_part(("v0", await stream.insert_discontinuity(), 0), date="2020-01-01T00:00:00Z")
    case.expect_equal((await stream.get_playlist()).segments[-1].date, 1577836800)
    await stream.verify_window()


def list_entries(segments: list[Segment]) -> list[object]:
    return [(item.msn, item.path, item.date, item.parts) for item in segments]


async def check_sliding_and_delta_playlists(case: Case) -> None:
    stream, started_at = await case.create_stream(), time.monotonic()
    for msn in range(40):
        if msn in (3, 20, 30, 36):
            await stream.insert_discontinuity()
            await stream.put_init(body=f"init {msn}".encode())
        await stream.publish_segments(range(msn, msn + 1), size=100)
        window = await stream.get_playlist(entry="dvr")
        for entry in ("master", "dvr"):
            full = await stream.get_playlist(entry=entry)
            delta = await stream.get_playlist(query="?_HLS_skip=YES", entry=entry)
            case.expect_equal(full.segments, window.segments[-len(full.segments) :])
            case.expect_equal(list_entries(delta.segments), list_entries(full.segments[-len(delta.segments) :]))
            for tag in ("MEDIA-SEQUENCE", "DISCONTINUITY-SEQUENCE"):
                case.expect_equal(delta.tags.get(tag), full.tags.get(tag))
            # A viewer may still hold the first playlist, unless that is older than half the skip boundary.
            is_skipping_allowed = time.monotonic() - started_at > 6
            case.expect(is_skipping_allowed or delta.segments == full.segments, "a delta skips a backlog")
    await asyncio.sleep(10)
    for entry in ("master", "dvr"):
        full = await stream.get_playlist(entry=entry)
        delta = await stream.get_playlist(query="?_HLS_skip=YES", entry=entry)
        case.expect_equal(len(full.segments), 40)
        case.expect(6 <= len(delta.segments) <= 8, f"a delta has {len(delta.segments)} segments")
        case.expect_equal(list_entries(delta.segments), list_entries(full.segments[-len(delta.segments) :]))
    await stream.verify_window()


async def check_lagging_and_silent_tracks(case: Case) -> None:
    """A silent track is padded with gaps and can rejoin. A track with a backlog is never padded."""
    stream = await case.create_stream("v0 v1 a0")
    await stream.publish_part(("a0", 0, 0))
    for msn in range(9):
        await stream.publish_segments(range(msn, msn + 1))
        await stream.publish_part(("v1", *divmod(msn, 6)))
        await asyncio.sleep(1)
    _, lagging, silent = await stream.get_positions()
    case.expect_equal(lagging, (1, 3))
    case.expect(silent > (4, 0), f"the silent track is at {silent}")
    await stream.publish_part(("a0", *silent))
    await stream.verify_window()


async def check_idle_publisher(case: Case) -> None:
    stream = await case.create_stream("v0 a0")
    for numbers in (range(1), range(1, 9)):
        for track in ("v0", "a0"):
            await stream.publish_segments(numbers, track)
        await asyncio.sleep(8)
        await stream.verify_window()


async def check_end(case: Case) -> None:
    stream = await case.create_stream("v0 v1 a0")
    await stream.publish_segments(range(2))
    await stream.publish_part(("v0", 2, 0))
    await stream.publish_part(("v1", 0, 0))
    hint_path = (await stream.get_playlist()).hint_path
    held_hint = asyncio.create_task(stream.select_edge().get(hint_path))
    held_reload = asyncio.create_task(stream.get_playlist(query="?_HLS_msn=2&_HLS_part=1"))
    await asyncio.sleep(0.3)
    for _ in range(2):
        case.expect_status(await stream.send_ingest("POST", "/end"), 200)
    case.expect_status(await held_hint, 404)
    case.expect((await held_reload).ended, "a held reload lacks ENDLIST")
    case.expect_status(await stream.select_edge().get(hint_path), 404)
    for key in (("v0", 2, 1), ("v0", 3, 0), ("a0", 0, 0)):
        case.expect_error(await stream.put_part(key, b"x"), 409, next_part=0)
    case.expect_status(await stream.put_part(("v0", 2, 0), stream.bodies["v0", 2, 0]), 200)
    case.expect_error(await stream.send_ingest("POST", "/discontinuity"), 409)
    case.expect_status(await stream.put_definition(), 200)
    for track in ("v0", "v1", "a0"):
        case.expect((await stream.get_playlist(track, "?_HLS_msn=9999&_HLS_part=0")).ended, f"{track} lacks ENDLIST")
    await stream.verify_window()


async def check_delete_and_create_again(case: Case) -> None:
    name = f"recreated-{case.protocol}"
    old_media: dict[str, bytes] = {}
    for round_index in range(4):
        stream = await case.create_stream("v0" if round_index % 2 else "v0 a0", name)
        await stream.put_init(body=f"init {round_index}".encode())
        await stream.publish_segments(range(2))
        await stream.verify_window()
        for path, body in old_media.items():
            response = await stream.select_edge().get(path)
            case.expect(response.status in (404, 410) or response.body == body, f"a deleted path: {response}")
        playlist = await stream.get_playlist()
        old_media[playlist.segments[0].path] = stream.join_segment("v0", 0)
        old_media[playlist.segments[0].init_path] = f"init {round_index}".encode()
        old_media[stream.locations["v0", 0, 0]] = stream.bodies["v0", 0, 0]
        held = asyncio.create_task(stream.select_edge().get(playlist.hint_path))
        case.expect_status(await stream.delete_stream(), 200, 204)
        for response in await asyncio.gather(*(edge.get(f"/live/{name}/master.m3u8") for edge in stream.edges)):
            case.expect_status(response, 404)
        case.expect_error(await stream.send_ingest("GET"), 404)
        case.expect_status(await held, 404)


async def check_short_window(case: Case) -> None:
    """Each part stays fetchable for `window_s` after its acknowledgement, in real time."""
    stream = await case.create_stream(window_s=8)
    acknowledged = {}
    start = time.time()
    for index in range(60):
        await asyncio.sleep(start + index / 3 - time.time())
        key = ("v0", *divmod(index, 6))
        acknowledged[key] = (await stream.publish_part(key)).sent
        oldest = min(key for key, sent in acknowledged.items() if time.time() - sent < 7.9)
        response = await stream.select_edge().get(stream.locations[oldest])
        if response.ended - acknowledged[oldest] < 8:
            case.expect_body(response, stream.bodies[oldest])
        first = (await stream.get_playlist(entry=case.generator.choice(["master", "dvr"]))).segments[0]
        case.expect(
            min(index, 23) <= index - first.msn * 6 <= 42, f"part {index}: the playlist starts at segment {first.msn}"
        )
        if first.path:
            case.expect_body(await stream.select_edge().get(first.path), stream.join_segment("v0", first.msn))
    response = await stream.select_edge().get(stream.locations["v0", 0, 0])
    case.expect(response.status in (404, 410) or response.body == stream.bodies["v0", 0, 0], response)


async def check_history_beyond_window(case: Case) -> None:
    stream = await case.create_stream(window_s=20)
    await stream.publish_segments(range(40), size=100)
    segments = (await stream.get_playlist(entry="dvr")).segments
    case.expect(10 <= len(segments) <= 13, f"a window of 20 s lists {len(segments)} segments")
    for key, body in stream.bodies.items():
        response = await stream.select_edge().get(stream.locations[key])
        if key[1] >= segments[0].msn or response.status not in (404, 410):
            case.expect_body(response, body)
