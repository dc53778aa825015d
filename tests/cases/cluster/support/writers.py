"""Clients of the ingest API that write one stream, each with its own layout of parts. `describe_track` gives the kinds."""

import asyncio
import json
import random
import time
from datetime import UTC, datetime
from typing import Self

from blackbox.playlist import MediaPlaylist, parse_media_playlist, parse_multivariant

from .client import Response, require_success
from .cluster import Cluster
from .environment import get_time
from .ingest import describe_track
from .playlist import PARTS_PER_SEGMENT
from .publisher import format_part_query

MAX_BATCH_PARTS = 256
SEGMENT_DURATION_US = 2_000_000


def format_date(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, UTC).isoformat().replace("+00:00", "Z")


def format_date_us(unix_us: int) -> str:
    """Drops the fraction of a millisecond."""
    return format_date(unix_us // 1000 / 1000)


async def fetch_media_playlist(cluster: Cluster, path: str) -> MediaPlaylist:
    return parse_media_playlist("", require_success(await cluster.fetch_from_edge("edge-1", path), path).body.decode())


async def find_variant_path(cluster: Cluster, path: str) -> str:
    """Returns the path of the last variant in the multivariant playlist at `path`."""
    text = require_success(await cluster.fetch_from_edge("edge-1", path), path).body.decode()
    return parse_multivariant(path, text)[0][-1]["URI"]


class StreamWriter:
    """The requests go to `origins`, without a proxy. `definition` replaces fields of DEFINITION."""

    DEFINITION = {"target_duration_s": 2, "part_target_s": 0.334}

    def __init__(self, cluster: Cluster, name="final", tracks=("v0",), origins=None, **definition) -> None:
        self.cluster, self.name, self.tracks, self.origins = cluster, name, list(tracks), origins or cluster.origins
        self.media_tracks = [track for track in self.tracks if describe_track(track)["kind"] != "text"]
        self.definition = self.DEFINITION | definition
        self.bodies: dict[str, bytes] = {}  # The acknowledged bytes of each Location

    def get_bandwidth(self, track: str) -> int:
        return 400_000

    async def send_request(self, method: str, suffix="", body=b"", timeout_s=15.0) -> Response:
        """Repeats the request at the next origin after a 503 or no reply, until `timeout_s` has passed."""
        path, scope = f"/v1/streams/{self.name}{suffix}", "admin" if method == "DELETE" else "ingest"
        deadline, attempt_count = get_time() + timeout_s, 0
        while True:
            origin = self.origins[attempt_count % len(self.origins)]
            response = await self.cluster.send_to_origin(path, method, scope, origin, body, 5.0)
            if (response.is_complete and response.status != 503) or get_time() > deadline:
                return response
            attempt_count += 1
            await asyncio.sleep(0.05)

    async def send_checked(self, method: str, suffix="", body=b"") -> Response:
        return require_success(await self.send_request(method, suffix, body, 60), f"{method} {self.name}{suffix}")

    async def fetch_state(self) -> dict:
        return json.loads((await self.send_checked("GET")).body)

    async def create_stream(self) -> Self:
        tracks = [describe_track(track) | {"bandwidth": self.get_bandwidth(track)} for track in self.tracks]
        await self.send_checked("PUT", "", json.dumps(self.definition | {"tracks": tracks}).encode())
        for track in self.media_tracks:
            await self.send_checked("PUT", f"/tracks/{track}/init", random.randbytes(700))
        self.epoch = (await self.fetch_state())["epoch"]
        return self

    @staticmethod
    def build_batch(parts: list[tuple[str, bytes]]) -> bytes:
        """Each of `parts` is a part's position with its query, and its bytes."""
        return b"".join(f"{query} {len(body)}\n".encode() + body for query, body in parts)

    async def post_parts(self, track: str, parts: list[tuple[str, bytes]]) -> list[str]:
        """Sends `parts` in batches, and returns their Locations."""
        locations = []
        for start in range(0, len(parts), MAX_BATCH_PARTS):
            batch = self.build_batch(parts[start : start + MAX_BATCH_PARTS])
            locations += json.loads((await self.send_checked("POST", f"/tracks/{track}/parts", batch)).body)[
                "locations"
            ]
        return locations

    def get_track_path(self, track="v0") -> str:
        return f"/live/{self.name}/{self.epoch}/{track}/"

    async def fetch_playlist(self, track: str) -> MediaPlaylist:
        return await fetch_media_playlist(self.cluster, self.get_track_path(track) + "dvr.m3u8")


class PartWriter(StreamWriter):
    """Appends to each track, with 6 parts in each segment of 2 s. The caller judges the replies."""

    def __init__(self, *arguments, **definition) -> None:
        super().__init__(*arguments, **definition)
        self.positions = dict.fromkeys(self.tracks, 0)  # msn * 6 + part of each track's next part

    async def put_part(self, part_bytes: int, track="v0", timeout_s=15.0) -> Response:
        suffix, body = f"/tracks/{track}/parts/{format_part_query(self.positions[track])}", random.randbytes(part_bytes)
        if (response := await self.send_request("PUT", suffix, body, timeout_s)).is_success:
            self.positions[track] += 1
            self.bodies[response.headers["location"]] = body
        return response

    async def post_batch(self, part_count: int, part_bytes: int, track="v0") -> Response:
        bodies = [random.randbytes(part_bytes) for _ in range(part_count)]
        parts = [(format_part_query(position), body) for position, body in enumerate(bodies, self.positions[track])]
        if (response := await self.send_request("POST", f"/tracks/{track}/parts", self.build_batch(parts))).is_success:
            self.positions[track] += part_count
            self.bodies.update(zip(json.loads(response.body)["locations"], bodies))
        return response


class SegmentWriter(StreamWriter):
    """Writes the segments that the caller numbers, with any number of parts."""

    DEFINITION = {"target_duration_s": 2, "part_target_s": 0.5, "segment_duration_us": SEGMENT_DURATION_US}

    def get_bandwidth(self, track: str) -> int:
        return 400_000 * (self.tracks.index(track) + 1)

    def format_query(self, msn: int, part: int, part_count: int) -> str:
        duration_us = self.definition["segment_duration_us"] // part_count
        return f"{msn}/{part}?duration_us={duration_us}&independent={int(part == 0)}&last={int(part == part_count - 1)}"

    async def put_part(self, track: str, msn: int, part: int, part_count=4, body=b"", extra_query="") -> None:
        suffix = f"/tracks/{track}/parts/{self.format_query(msn, part, part_count)}{extra_query}"
        await self.send_checked("PUT", suffix, body or random.randbytes(1000))

    async def put_segment(self, track: str, msn: int, bodies: list[bytes]) -> None:
        await self.post_parts(
            track, [(self.format_query(msn, part, len(bodies)), body) for part, body in enumerate(bodies)]
        )

    async def put_segments(self, track: str, msns, part_count=4, part_bytes=100) -> None:
        queries = [self.format_query(msn, part, part_count) for msn in msns for part in range(part_count)]
        await self.post_parts(track, [(query, random.randbytes(part_bytes)) for query in queries])

    @staticmethod
    def format_timed_query(track: str, msn: int, segment_index: int, part: int, part_count: int) -> str:
        """Video segments last 2 s. Audio segments consist of AAC frames of 1,024 samples at 48 kHz."""
        start_us, end_us = (
            -(-index * 96_000 // 1024) * 1024 * 1_000_000 // 48_000 if track[0] == "a" else index * SEGMENT_DURATION_US
            for index in (segment_index, segment_index + 1)
        )
        is_last = part == part_count - 1
        duration_us = (end_us - start_us) // part_count + is_last * ((end_us - start_us) % part_count)
        query = f"{msn}/{part}?duration_us={duration_us}&independent={int(part == 0)}&last={int(is_last)}"
        return query + f"&decode_time_us={start_us}" * (part == 0)

    async def put_dated_segments(
        self, track: str, msns: range, first_date_s: float, part_count=4, first_run_msn=None
    ) -> None:
        """Decode times count from the segment `first_run_msn`, by default `msns.start`, whose date is `first_date_s`."""
        parts = []
        for msn in msns:
            index = msn - (msns.start if first_run_msn is None else first_run_msn)
            for part in range(part_count):
                query = self.format_timed_query(track, msn, index, part, part_count)
                query += f"&date={format_date(first_date_s)}" if (index, part) == (0, 0) else ""
                parts.append((query, random.randbytes(16)))
        await self.post_parts(track, parts)

    async def fill_window(self, segment_count: int) -> float:
        """Sends segments of one part each that end at the present time. Returns the date of the first."""
        first_date_s = time.time() - 2 * segment_count
        for start in range(0, segment_count, 1200):
            msns = range(start, min(start + 1200, segment_count))
            await asyncio.gather(*(self.put_dated_segments(track, msns, first_date_s, 1, 0) for track in self.tracks))
        return first_date_s

    async def publish_live_parts(self, first_msn: int, acknowledged_at: dict) -> None:
        """Continues `fill_window` in real time. The keys of `acknowledged_at` count the parts from 0."""

        async def put_live_part(track: str, msn: int, part: int) -> None:
            query = self.format_timed_query(track, msn, msn, part, PARTS_PER_SEGMENT)
            await self.send_checked("PUT", f"/tracks/{track}/parts/{query}", random.randbytes(500))

        started_at = get_time()
        for index in range(10**6):
            await asyncio.sleep(started_at + 2 * index / PARTS_PER_SEGMENT - get_time())
            offset, part = divmod(index, PARTS_PER_SEGMENT)
            await asyncio.gather(*(put_live_part(track, first_msn + offset, part) for track in self.tracks))
            acknowledged_at[index] = get_time()


class LiveWriter(StreamWriter):
    """Appends dated parts to chosen tracks, 6 to a segment. `part_bytes` maps each track's name to its part length."""

    DEFINITION = StreamWriter.DEFINITION | {"segment_duration_us": SEGMENT_DURATION_US}
    PART_DURATION_US = 333_333

    def __init__(self, cluster: Cluster, name: str, part_bytes: dict[str, int], **definition) -> None:
        super().__init__(cluster, name, part_bytes, ["origin-1"], **definition)
        self.part_bytes, self.first_msn, self.date_us = part_bytes, 0, int(time.time()) * 10**6
        self.next_indices = dict.fromkeys(self.media_tracks, 0)

    def get_bandwidth(self, track: str) -> int:
        return 100_000 * (int(track[1]) + 1)

    def create_part(self, track: str) -> tuple[str, bytes]:
        msn, part = divmod(self.next_indices[track], PARTS_PER_SEGMENT)
        self.next_indices[track] += 1
        is_last = part == PARTS_PER_SEGMENT - 1
        query = f"{msn}/{part}?duration_us={self.PART_DURATION_US + 2 * is_last}"
        query += f"&independent={int(part == 0)}&last={int(is_last)}"
        query += f"&decode_time_us={(msn - self.first_msn) * SEGMENT_DURATION_US}" * (part == 0)
        query += f"&date={format_date_us(self.date_us)}" * ((msn, part) == (self.first_msn, 0))
        return query, random.randbytes(self.part_bytes[track])

    async def send_parts(self, part_count: int, tracks=None) -> None:
        """Uploads the next `part_count` parts of each track at once."""
        for start in range(0, part_count, 24):
            for track in tracks or self.media_tracks:
                await self.post_parts(track, [self.create_part(track) for _ in range(min(24, part_count - start))])

    async def send_live_parts(self, part_count=10**9, tracks=None) -> None:
        started_at = get_time()
        for index in range(part_count):
            await asyncio.sleep(started_at + (index + 1) * self.PART_DURATION_US / 1e6 - get_time())
            await self.send_parts(1, tracks)

    async def restart_encoder(self, date_us: int) -> None:
        """Begins a period whose first segment has the program date `date_us`."""
        self.first_msn = json.loads((await self.send_checked("POST", "/discontinuity")).body)["next_msn"]
        self.date_us, self.next_indices = date_us, dict.fromkeys(self.media_tracks, self.first_msn * PARTS_PER_SEGMENT)


class RecordingWriter(StreamWriter):
    """Writes segments of two parts of 1 s, and keeps their bytes."""

    DEFINITION = {"target_duration_s": 2, "part_target_s": 1.0, "segment_duration_us": SEGMENT_DURATION_US}

    def __init__(self, *arguments, **definition) -> None:
        super().__init__(*arguments, **definition)
        self.segment_bodies: dict[tuple[str, int], bytes] = {}  # By (track, msn)

    async def send_segments(self, track: str, msns, part_bytes=500) -> None:
        parts = []
        for msn in msns:
            first, second = random.randbytes(part_bytes), random.randbytes(part_bytes)
            parts.append(
                (f"{msn}/0?duration_us=1000000&independent=true&decode_time_us={msn * SEGMENT_DURATION_US}", first)
            )
            parts.append((f"{msn}/1?duration_us=1000000&last=true", second))
            self.segment_bodies[track, msn] = first + second
        self.bodies.update(zip(await self.post_parts(track, parts), (body for _, body in parts)))
