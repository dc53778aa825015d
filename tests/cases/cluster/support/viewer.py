"""A player of one track of a `Publisher`, which checks every response."""

import asyncio
import random

from .client import Client, Response
from .cluster import Cluster
from .environment import get_time, log_event
from .playlist import PARTS_PER_SEGMENT, Playlist, parse_playlist
from .publisher import PART_DURATION_S, Publisher


def check_media(cluster: Cluster, edge: str, path: str, response: Response, expected: bytes) -> bool:
    """Records a violation for wrong bytes or a wrong status. Returns whether the body arrived completely."""
    cluster.counts["media responses"] += 1
    if response.status // 100 == 2:
        if response.body != expected if response.is_complete else not expected.startswith(response.body):
            cluster.add_violation(
                "bytes", f"{edge} {path}: {response.describe()}, expected {len(expected)} other bytes"
            )
        cluster.counts["aborted bodies"] += not response.is_complete
    else:
        check_refusal(cluster, edge, path, response)
    return response.is_success


def check_refusal(cluster: Cluster, edge: str, path: str, response: Response) -> None:
    cluster.counts[f"status {response.status}"] += 1
    if response.status and not (response.status == 503 and "retry-after" in response.headers):
        cluster.add_violation("status", f"{edge} {path}: {response.describe()}")


class Viewer:
    """Plays one track from `edges`, and checks bytes, order, statuses and playlist lag."""

    def __init__(
        self,
        publisher,
        edges,
        track="v0",
        use_http2=False,
        roam_probability=0.0,
        playlist_name="live.m3u8",
        retry_delay_s=0.05,
        timeout_s=8.0,
    ) -> None:
        self.publisher, self.cluster, self.edges, self.track = publisher, publisher.cluster, edges, track
        self.clients = {
            edge: Client(self.cluster, self.cluster.ports[edge] + (not use_http2), use_http2) for edge in edges
        }
        self.protocol = "HTTP/2" if use_http2 else "HTTP/1.1"
        self.roam_probability, self.playlist_name = roam_probability, playlist_name
        self.retry_delay_s, self.timeout_s = retry_delay_s, timeout_s
        self.next_position: int | None = None
        self.last_listed_position = -1
        self.identities: dict = {}
        self.checked_inits: set = set()
        self.failures: list[tuple[str, str, Response]] = []
        self.deliveries: list[tuple[float, float]] = []  # (time, delay after the acknowledgement)
        self.playlist_lags: list[tuple[float, int, str]] = []  # (request time, parts behind, edge)
        self.is_suspended = False
        self.task = asyncio.create_task(self.play_stream())

    def stop(self) -> None:
        if self.task.done() and self.task.exception():
            raise self.task.exception()
        self.task.cancel()
        for client in self.clients.values():
            client.close()

    async def fetch_file(self, edge: str, uri: str, get_expected=None, headers=None) -> Response:
        path = self.publisher.get_track_path(self.track) + uri
        response = await self.clients[edge].send_request(path, headers=headers, timeout_s=self.timeout_s)
        self.cluster.counts[f"{self.protocol} requests"] += 1
        if get_expected:
            check_media(self.cluster, edge, path, response, get_expected())
        elif response.status != 200:
            check_refusal(self.cluster, edge, path, response)
        if not response.is_success:
            self.failures.append((edge, uri, response))
        return response

    def check_playlist(
        self, edge: str, uri: str, response: Response, playlist: Playlist, minimum_position: int
    ) -> None:
        self.cluster.counts["playlists"] += 1
        if playlist.last_position < minimum_position and not (
            playlist.has_ended and playlist.last_position >= self.last_listed_position
        ):
            self.cluster.add_violation(
                "rewind", f"{edge} {uri} ends at {playlist.last_position}, expected {minimum_position} or later"
            )
        self.last_listed_position = max(self.last_listed_position, playlist.last_position)
        if playlist.parts and playlist.last_position not in self.publisher.uploads[self.track]:
            self.cluster.add_violation("unpublished", f"{edge} {uri} names position {playlist.last_position}")
        lag = self.publisher.get_live_position(self.track, response.sent_at - 0.05) - playlist.last_position
        if not any(0 <= response.sent_at - burst_time < 1 for burst_time in self.publisher.burst_times[-400:]):
            self.playlist_lags.append((response.sent_at, lag, edge))
            if lag > 3:
                self.cluster.add_violation("lag", f"{edge} {uri} sent at {response.sent_at:.2f} trails by {lag} parts")
        for name in ("parts", "inits", "discontinuities", "dates"):
            for key, value in list(getattr(playlist, name).items())[-24:]:
                if self.identities.setdefault((name, key), value) != value:
                    self.cluster.add_violation(
                        "identity", f"{edge} {name}[{key}]={value}, earlier {self.identities[name, key]}"
                    )

    async def play_stream(self) -> None:
        edge, is_blocking = random.choice(self.edges), False
        while True:
            while self.is_suspended:
                await asyncio.sleep(0.05)
            is_blocking = is_blocking and self.next_position is not None
            query = (
                "?_HLS_msn={}&_HLS_part={}".format(*divmod(self.next_position, PARTS_PER_SEGMENT))
                if is_blocking
                else ""
            )
            response = await self.fetch_file(edge, self.playlist_name + query, headers={"Accept-Encoding": "gzip"})
            is_success = response.is_success
            if is_success:
                playlist = parse_playlist(response.body.decode())
                minimum_position = max(self.last_listed_position, self.next_position if is_blocking else -1)
                self.check_playlist(edge, self.playlist_name + query, response, playlist, minimum_position)
                is_success = await self.fetch_listed_media(edge, self.playlist_name + query, playlist)
                if is_success and playlist.has_ended:
                    return
            is_blocking = True
            if not is_success or random.random() < self.roam_probability:
                await asyncio.sleep(0 if is_success else self.retry_delay_s)
                edge, is_blocking = random.choice(self.edges), random.random() < 0.5

    async def fetch_listed_media(self, edge: str, playlist_uri: str, playlist: Playlist) -> bool:
        uploads = self.publisher.uploads[self.track]
        if self.next_position is None and playlist.parts:
            self.next_position = max(playlist.parts)
        while self.next_position is not None and self.next_position <= playlist.last_position:
            position, msn = self.next_position, self.next_position // PARTS_PER_SEGMENT
            if msn < playlist.first_msn or msn in playlist.gaps:
                self.next_position = max(playlist.first_msn, msn + 1) * PARTS_PER_SEGMENT
                self.cluster.add_violation(
                    "declared gap" if msn in playlist.gaps else "gap",
                    f"{edge} {playlist_uri} got 200 with MEDIA-SEQUENCE:{playlist.first_msn}; the next part is "
                    f"{divmod(position, 6)}, so {self.next_position - position} parts are skipped",
                )
                continue
            if (init_key := (playlist.inits[msn], uploads[6 * msn].init)) not in self.checked_inits:
                if not (await self.fetch_file(edge, init_key[0], lambda: init_key[1])).is_success:
                    return False
                self.checked_inits.add(init_key)
            if position in playlist.parts:
                response = await self.fetch_file(edge, playlist.parts[position], lambda: uploads[position].body)
                end = position + 1
            else:
                offset = sum(len(uploads[earlier].body) for earlier in range(6 * msn, position))
                response = await self.fetch_file(
                    edge,
                    playlist.segments[msn],
                    lambda: self.publisher.get_segment_body(self.track, msn)[offset:],
                    {"Range": f"bytes={offset}-"} if offset else None,
                )
                end = 6 * msn + 6
            if not response.is_success:
                return False
            self.deliveries += [
                (get_time(), get_time() - (uploads[index].acknowledged_at or get_time()))
                for index in range(position, end)
            ]
            self.next_position = end
        return True


def start_viewers(publisher: Publisher, edges, count: int, **options) -> list[Viewer]:
    tracks = publisher.tracks
    return [
        Viewer(publisher, edges, tracks[index % len(tracks)], use_http2=index % 2 == 1, **options)
        for index in range(count)
    ]


def summarize_viewers(viewers, start=0.0, end=float("inf")) -> dict:
    delays_s = [delay_s for viewer in viewers for at_time, delay_s in viewer.deliveries if start <= at_time <= end]
    failures = [failure for viewer in viewers for failure in viewer.failures if start <= failure[2].finished_at <= end]
    lags = [lag for viewer in viewers for at_time, lag, _ in viewer.playlist_lags if start <= at_time <= end]
    return {
        "parts": len(delays_s),
        "over_1_s": sum(delay_s > 1 for delay_s in delays_s),
        "max_delay_s": round(max(delays_s, default=0), 2),
        "max_lag": max(lags, default=None),
        "failures": len(failures),
        "first_failure": f"{failures[0][2].sent_at:.2f} {failures[0][0]} {failures[0][1]} {failures[0][2].describe()}"
        if failures
        else None,
    }


def require_uninterrupted_playback(cluster, viewers, label: str, start: float, end=float("inf")) -> None:
    """For viewers whose edge is healthy and has a path: no refusal, and no part later than 4 part durations."""
    summary = summarize_viewers(viewers, start, end)
    log_event(f"{label}: {summary}")
    if summary["failures"] or summary["max_delay_s"] > 4 * PART_DURATION_S + 0.05 or not summary["parts"]:
        cluster.add_violation("interruption", f"{label}: {summary}")


async def read_back_parts(publisher: Publisher, edge: str, sample_count=None) -> int:
    """Fetches acknowledged parts, retrying each for 3 s. Returns the number that were not fetchable."""
    cluster = publisher.cluster
    uploads = [upload for track in publisher.uploads.values() for upload in track.values() if upload.acknowledged_at]
    uploads = random.sample(uploads, min(sample_count or len(uploads), len(uploads)))
    total_count, failures = len(uploads), []

    async def read_uploads() -> None:
        client = Client(cluster, cluster.ports[edge] + 1)
        while uploads:
            upload, deadline = uploads.pop(), get_time() + 3
            while not check_media(
                cluster, edge, upload.location, response := await client.send_request(upload.location), upload.body
            ):
                if get_time() > deadline or response.status == 404:
                    failures.append(f"{upload.location} {response.describe()}")
                    break
                await asyncio.sleep(0.2)
        client.close()

    await asyncio.gather(*(read_uploads() for _ in range(16)))
    cluster.counts["parts read back"] += total_count
    if failures:
        cluster.add_violation(
            "unfetchable", f"{len(failures)} of {total_count} acknowledged parts at {edge}, for example {failures[0]}"
        )
    return len(failures)
