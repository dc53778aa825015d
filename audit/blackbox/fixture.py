"""What a conformance case works with: expectations, and a stream that it publishes step by step."""

import itertools
import json
import math
import random
import traceback
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from .client import Body, Client, Headers, Response
from .cluster import Cluster, retry_request
from .playlist import MediaPlaylist, decode_text, find_syntax_errors, parse_media_playlist, parse_multivariant

Key = tuple[str, int, int]

_stream_numbers = itertools.count()


@dataclass
class Case:
    """One run of a case. A failed expectation is recorded, and the case continues."""

    cluster: Cluster
    audited_program: str
    protocol: str
    generator: random.Random
    check_count: int = 0
    note: str = ""
    failures: list[str] = field(default_factory=list)

    def expect(self, condition: object, description: object) -> bool:
        self.check_count += 1
        if not condition:
            lines = [str(frame.lineno) for frame in traceback.extract_stack() if "/cases/" in frame.filename]
            self.failures.append(f"line {'>'.join(lines)}: {description}")
        return bool(condition)

    def expect_equal(self, actual: object, expected: object) -> bool:
        return self.expect(actual == expected, f"expected {str(expected)[:300]}, got {str(actual)[:300]}")

    def expect_status(self, response: Response, *statuses: int) -> bool:
        if response.status == 503 and "/readyz" not in response.request:
            self.expect(response.headers.get("retry-after", "").isdigit(), f"no Retry-After: {response}")
        return self.expect(response.complete and response.status in statuses, f"expected {statuses}: {response}")

    def expect_body(self, response: Response, body: bytes, status: int = 200) -> bool:
        return self.expect_status(response, status) and self.expect(response.body == body, f"WRONG BYTES: {response}")

    def expect_error(self, response: Response, *statuses: int, **fields: int) -> None:
        """Expects an ingest error: a JSON object with `error` and `fields`."""
        is_json = "json" in response.headers.get("content-type", "")
        if self.expect_status(response, *statuses) and self.expect(is_json, f"not JSON: {response}"):
            document = json.loads(response.body)
            self.expect(document.get("error") and fields.items() <= document.items(), f"expected {fields}: {document}")

    def expect_duration(self, response: Response, minimum_s: float, maximum_s: float) -> None:
        duration_s = response.ended - response.sent
        maximum_s = math.inf if self.cluster.is_untimed else maximum_s
        self.expect(minimum_s <= duration_s <= maximum_s, f"expected {minimum_s} to {maximum_s} s: {response}")

    async def create_stream(self, tracks: str = "v0", name: str = "", **settings: float) -> "Stream":
        """Creates a stream and its initialization sections. `tracks` is space-separated."""
        stream = Stream(self, build_definition(tracks.split()) | settings, name)
        self.expect_status(await stream.put_definition(), 201)
        for track in tracks.split():
            self.expect_status(await stream.put_init(track), 200, 201)
        if stream.has_explicit_gaps:
            await stream.insert_discontinuity()
        return stream


class Stream:
    def __init__(self, case: Case, definition: dict[str, Any], name: str = "") -> None:
        self.case = case
        self.definition = definition
        self.name = name or f"stream-{next(_stream_numbers)}"
        self.origins = [case.cluster.connect(node, case.protocol) for node in case.cluster.origins]
        self.edges = [case.cluster.connect(node, case.protocol) for node in case.cluster.edges]
        # A case uploads one track at a time. On a busy machine, the others then count as silent and get gaps.
        self.has_explicit_gaps = case.cluster.is_untimed and len(definition["tracks"]) > 1
        self.bodies: dict[Key, bytes] = {}
        self.locations: dict[Key, str] = {}
        # The revision of the latest reply, once an origin has asked for a precondition.
        self._precondition: Headers = {}
        self._playlist_paths: dict[tuple[str, str], str] = {}

    def select_edge(self) -> Client:
        return self.case.generator.choice(self.edges)

    async def send_ingest(
        self, method: str, suffix: str = "", body: Body = None, headers: Headers | None = None
    ) -> Response:
        """Sends a request for this stream to a random origin, and once more if that asks for a precondition."""
        headers = {"authorization": f"Bearer {self.case.cluster.ingest_token}"} | (headers or {})
        origin = self.case.generator.choice(self.origins)
        for _ in range(2):
            path = f"/v1/streams/{self.name}{suffix}"
            response = await origin.send_request(method, path, self._precondition | headers, body)
            needs_precondition = response.status == 428
            if (needs_precondition or self._precondition) and (revision := response.headers.get("livetier-revision")):
                self._precondition = {"livetier-revision": revision}
            if not needs_precondition or isinstance(body, AsyncIterator):
                break
        return response

    async def put_definition(self, **changes: object) -> Response:
        return await self.send_ingest("PUT", "", json.dumps(self.definition | changes).encode())

    async def put_init(self, track: str = "v0", body: bytes = b"", query: str = "") -> Response:
        return await self.send_ingest("PUT", f"/tracks/{track}/init{query}", body or f"init {track}".encode())

    async def delete_stream(self) -> Response:
        return await self.send_ingest("DELETE", headers={"authorization": f"Bearer {self.case.cluster.admin_token}"})

    async def put_part(self, key: Key, body: Body, headers: Headers | None = None, **parameters: object) -> Response:
        """Uploads one part once, and records it if it is acknowledged."""
        track, msn, part = key
        parameters = {"duration_us": 333333, "independent": part == 0} | parameters
        query = "&".join(
            f"{name}={json.dumps(value) if isinstance(value, bool) else value}"
            for name, value in parameters.items()
            if value is not None
        )
        response = await self.send_ingest("PUT", f"/tracks/{track}/parts/{msn}/{part}?{query}", body, headers)
        if response.succeeded:
            location = response.headers["location"]
            self.case.expect_equal(location, self.locations.setdefault(key, location))
            if isinstance(body, bytes):
                self.case.expect(self.bodies.setdefault(key, body) == body, f"two values were acknowledged for {key}")
        return response

    async def publish_part(self, key: Key, size: int = 2000, **parameters: object) -> Response:
        """Uploads random bytes, and repeats the request while its outcome is unknown."""
        send = partial(self.put_part, key, self.case.generator.randbytes(size), None, **parameters)
        response = await retry_request(send, 15)
        if not response.succeeded:
            raise RuntimeError(f"the upload failed: {response}")
        return response

    async def publish_segments(
        self, numbers: range, track: str = "v0", size: int = 2000, part_count: int = 6, duration_us: int = 333333
    ) -> None:
        for msn, part in itertools.product(numbers, range(part_count)):
            await self.publish_part((track, msn, part), size, last=part == part_count - 1, duration_us=duration_us)

    async def get_positions(self) -> list[tuple[int, int]]:
        tracks = json.loads((await self.send_ingest("GET")).body)["tracks"]
        return [(track["next_msn"], track["next_part"]) for track in tracks]

    async def insert_discontinuity(self) -> int:
        response = await self.send_ingest("POST", "/discontinuity" + "?explicit_gaps=true" * self.has_explicit_gaps)
        self.case.expect_status(response, 200)
        return int(json.loads(response.body)["next_msn"])

    async def get_playlist_path(self, track: str = "v0", entry: str = "master") -> str:
        if (entry, track) not in self._playlist_paths:
            path = f"/live/{self.name}/{entry}.m3u8"
            response = await self.select_edge().get(path)
            if not response.succeeded:
                raise RuntimeError(f"no multivariant playlist: {response}")
            variants, renditions = parse_multivariant(path, decode_text(response))
            tracks = sorted(self.definition["tracks"], key=lambda track: track["kind"] != "video")
            for definition, attributes in zip(tracks, variants + renditions, strict=True):
                self._playlist_paths[entry, definition["name"]] = attributes["URI"]
        return self._playlist_paths[entry, track]

    async def get_playlist(self, track: str = "v0", query: str = "", entry: str = "master") -> MediaPlaylist:
        path = await self.get_playlist_path(track, entry)
        encoding = self.case.generator.choice(["gzip", "identity"])
        response = await self.select_edge().get(path + query, {"accept-encoding": encoding})
        if not response.succeeded:
            raise RuntimeError(f"no media playlist: {response}")
        playlist = parse_media_playlist(path, decode_text(response))
        self.case.expect_equal(find_syntax_errors(playlist), [])
        return playlist

    def join_segment(self, track: str, msn: int) -> bytes:
        return b"".join(body for key, body in sorted(self.bodies.items()) if key[:2] == (track, msn))

    async def verify_parts(self, retry_s: float = 0) -> None:
        for key, body in self.bodies.items():
            response = await retry_request(partial(self.select_edge().get, self.locations[key]), retry_s)
            if not self.case.expect_body(response, body):
                return

    async def verify_window(self) -> None:
        """Expects the rewind playlists to list exactly the acknowledged media, and reads all of it."""
        for track in sorted({key[0] for key in self.bodies}):
            playlist = await self.get_playlist(track, entry="dvr")
            segments = [segment for segment in playlist.segments if not segment.gap]
            self.case.expect_equal(
                [segment.msn for segment in segments], sorted({key[1] for key in self.bodies if key[0] == track})
            )
            for segment in segments:
                if segment.path:
                    self.case.expect_body(
                        await self.select_edge().get(segment.path), self.join_segment(track, segment.msn)
                    )
            for part in playlist.parts:
                if not part.gap:
                    self.case.expect_equal(part.path, self.locations.get((track, *part.position)))
        await self.verify_parts()


def build_definition(tracks: list[str]) -> dict[str, Any]:
    """Names that start with "a" are audio. Bandwidths are deliberately not sorted."""
    video = {"kind": "video", "codecs": "avc1.64001e", "resolution": "640x360"}
    audio = {"kind": "audio", "codecs": "mp4a.40.2", "language": "en"}
    return {
        "target_duration_s": 2,
        "part_target_s": 0.334,
        "window_s": 7200,
        "tracks": [
            {"name": name, "bandwidth": 100_000 * (1 + index * 5 % 7), **(audio if name[0] == "a" else video)}
            for index, name in enumerate(tracks)
        ],
    }
