"""A client of the ingest API that publishes random parts in real time."""

import asyncio
import collections
import json
import random
from dataclasses import dataclass

from .client import REVISION_HEADER, Client, Response
from .environment import get_time
from .playlist import PARTS_PER_SEGMENT

PART_DURATION_S = 1 / 3


def format_part_query(position: int) -> str:
    """Returns the path and the query of a part, in segments of exactly 2 s."""
    msn, part = divmod(position, PARTS_PER_SEGMENT)
    return f"{msn}/{part}?duration_us={333_334 if part < 2 else 333_333}&independent={int(part == 0)}&last={int(part == 5)}"


@dataclass
class Upload:
    body: bytes
    init: bytes
    sent_at: float
    acknowledged_at: float | None = None
    location: str = ""


class Publisher:
    """Publishes random parts and hedges as docs/ingest-api.md advises. position = msn * 6 + part."""

    def __init__(self, cluster, stream="final", track_count=3, part_bytes=8000, window_s=7200, first_msn=0) -> None:
        self.cluster, self.stream, self.part_bytes, self.window_s = cluster, stream, part_bytes, window_s
        self.tracks = [f"v{index}" for index in range(track_count)]
        self.first_position = first_msn * PARTS_PER_SEGMENT
        self.uploads: dict[str, dict[int, Upload]] = {track: {} for track in self.tracks}
        self.live_positions = {track: self.first_position - 1 for track in self.tracks}
        self.inits: dict[str, bytes] = {}
        self.origin_order = list(cluster.origins)
        self.idle_clients: dict[str, list[Client]] = collections.defaultdict(list)
        self.tasks: list[asyncio.Task] = []
        self.burst_times: list[float] = []
        self.is_stopping = False
        self.hedge_delay_s = 0.1
        self.catch_up_speed = 4.0
        # The highest revision of any reply. It is stated once an origin has asked for a precondition.
        self.revision: int | None = None
        self.create_body = lambda track, position: random.randbytes(self.part_bytes + position % 97)

    async def send_attempt(self, origin, suffix, method="PUT", body=b"", timeout_s=5.0) -> Response:
        clients = self.idle_clients[origin]
        client = clients.pop() if clients else Client(self.cluster, self.cluster.get_ingest_port(origin))
        headers = {"Authorization": f"Bearer {self.cluster.tokens['admin' if method == 'DELETE' else 'ingest']}"}
        headers |= {} if self.revision is None else {REVISION_HEADER: str(self.revision)}
        response = await client.send_request(f"/v1/streams/{self.stream}{suffix}", method, body, headers, timeout_s)
        if response.status == 428 or self.revision is not None:
            self.revision = max(self.revision or 0, int(response.headers.get(REVISION_HEADER, 0)))
        clients.append(client)
        return response

    async def send_ingest(self, suffix, method="PUT", body=b"") -> Response:
        """Repeats the request on the next origin until one gives a final reply, then closes the other attempts."""
        attempts: dict[asyncio.Task, str] = {}
        order = list(self.origin_order)
        try:
            for attempt_index in range(10**9):
                origin = order[attempt_index % len(order)]
                if origin not in attempts.values():
                    attempts[asyncio.create_task(self.send_attempt(origin, suffix, method, body))] = origin
                done, _ = await asyncio.wait(attempts, timeout=self.hedge_delay_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    origin, response = attempts.pop(task), task.result()
                    if response.is_complete and response.status not in (428, 503):
                        self.origin_order.sort(key=lambda name: name != origin)
                        return response
                    await asyncio.sleep(0.02)
        finally:
            for task in attempts:
                task.cancel()

    async def put_inits(self) -> None:
        for track in self.tracks:
            self.inits[track] = random.randbytes(700)
            response = await self.send_ingest(f"/tracks/{track}/init", body=self.inits[track])
            assert response.is_success, f"init upload: {response.describe()}"

    async def create_stream(self) -> None:
        tracks = [
            {"name": track, "kind": "video", "bandwidth": 400_000 * (index + 1), "codecs": "avc1.64001e"}
            for index, track in enumerate(self.tracks)
        ]
        definition = {
            "target_duration_s": 2,
            "part_target_s": 0.334,
            "window_s": self.window_s,
            "segment_duration_us": 2_000_000,
            "tracks": tracks,
        }
        response = await self.send_ingest("", body=json.dumps(definition).encode())
        assert response.is_success, f"stream creation: {response.describe()}"
        await self.put_inits()
        self.epoch = json.loads((await self.send_ingest("", "GET")).body)["epoch"]

    def get_track_path(self, track: str) -> str:
        return f"/live/{self.stream}/{self.epoch}/{track}/"

    async def publish_part(self, track: str) -> bool:
        position = self.live_positions[track] + 1
        upload = self.uploads[track][position] = Upload(
            self.create_body(track, position), self.inits[track], get_time()
        )
        response = await self.send_ingest(f"/tracks/{track}/parts/{format_part_query(position)}", body=upload.body)
        if not response.is_success:
            self.cluster.add_violation(
                "ingest",
                f"{self.stream}/{track} {divmod(position, 6)}: {response.status} {response.body[:250].decode()}",
            )
            return False
        upload.acknowledged_at, upload.location = get_time(), response.headers["location"]
        self.live_positions[track] = position
        self.cluster.counts["acknowledged parts"] += 1
        return True

    async def prefill_history(self, segment_count: int) -> None:
        async def fill_track(track: str) -> None:
            end = self.live_positions[track] + 1 + segment_count * PARTS_PER_SEGMENT
            while positions := range(self.live_positions[track] + 1, min(end, self.live_positions[track] + 241)):
                uploads = {
                    position: Upload(self.create_body(track, position), self.inits[track], get_time())
                    for position in positions
                }
                self.uploads[track].update(uploads)
                body = b"".join(
                    f"{format_part_query(position)} {len(upload.body)}\n".encode() + upload.body
                    for position, upload in uploads.items()
                )
                response = await self.send_ingest(f"/tracks/{track}/parts", "POST", body)
                assert response.is_success, f"batch upload: {response.describe()}"
                for upload, location in zip(uploads.values(), json.loads(response.body)["locations"]):
                    upload.acknowledged_at, upload.location = get_time(), location
                self.live_positions[track] = positions[-1]

        hedge_delay_s, self.hedge_delay_s = self.hedge_delay_s, 3.0
        await asyncio.gather(*map(fill_track, self.tracks))
        self.hedge_delay_s = hedge_delay_s
        self.burst_times.append(get_time())

    async def run_track(self, track: str) -> None:
        due_time = get_time()
        while not (self.is_stopping and self.live_positions[track] + 1 >= self.stop_position):
            started_at = get_time()
            if not await self.publish_part(track):
                return
            if get_time() > due_time + PART_DURATION_S:
                self.burst_times.append(get_time())
            due_time += PART_DURATION_S
            await asyncio.sleep(max(due_time, started_at + PART_DURATION_S / self.catch_up_speed) - get_time())

    def start(self) -> None:
        self.is_stopping = False
        self.tasks = [asyncio.create_task(self.run_track(track)) for track in self.tracks]

    async def stop(self) -> None:
        """Stops all tracks at one segment boundary."""
        self.stop_position = ((max(self.live_positions.values()) + 1) // PARTS_PER_SEGMENT + 1) * PARTS_PER_SEGMENT
        self.is_stopping = True
        await asyncio.wait(self.tasks, timeout=20)

    def get_live_position(self, track: str, at_time: float) -> int:
        position = self.live_positions[track]
        while position >= self.first_position and self.uploads[track][position].acknowledged_at > at_time:
            position -= 1
        return position

    def get_segment_body(self, track: str, msn: int) -> bytes:
        uploads = self.uploads[track]
        return b"".join(uploads[position].body for position in range(6 * msn, 6 * msn + 6) if position in uploads)

    def get_max_acknowledgement_delay_s(self, start=0.0, end=float("inf")) -> float:
        return max(
            (
                (upload.acknowledged_at or get_time()) - upload.sent_at
                for uploads in self.uploads.values()
                for upload in uploads.values()
                if start <= upload.sent_at <= end
            ),
            default=0.0,
        )
