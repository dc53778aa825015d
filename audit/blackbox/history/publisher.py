"""Sends the script's media, cues, events and changes of tracks, and repeats each request until it is acknowledged."""

import asyncio
import json
import random
import time
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime, timedelta

from ..client import Response
from ..cluster import retry_request
from ..fixture import Case, Stream, build_definition
from . import script
from .record import Cue, Event, History, UploadedPart, Write

PART_INTERVAL_S = 0.15
# Ends a run that makes no progress. No promise is judged by it.
STALL_TIMEOUT_S = 180


class Publisher:
    def __init__(self, case: Case, history: History) -> None:
        definition = build_definition(list(script.FIRST_MSNS))
        self._descriptions = {track["name"]: track for track in definition["tracks"]}
        self._descriptions["a1"]["default"] = True
        tracks = [self._descriptions[name] for name in script.list_tracks(0)]
        tracks.append({"name": script.TEXT_TRACK, "kind": "text", "codecs": "wvtt", "bandwidth": 1000})
        definition |= {
            "tracks": tracks,
            "part_target_s": script.PART_DURATION_US / 1e6,
            "segment_duration_us": script.SEGMENT_DURATION_US,
        }
        self.stream = Stream(case, definition)
        for origin in self.stream.origins:
            origin.repeats_refusals = False
        self._history = history
        self._generator = random.Random(case.generator.random())
        self._revision = 0

    async def create_stream(self) -> None:
        write = Write()
        await self._send_write(write, "PUT", "", json.dumps(self.stream.definition).encode())
        self._history.tracks |= {track["name"]: write for track in self.stream.definition["tracks"]}

    async def end_stream(self) -> None:
        self._history.end = Write()
        await self._send_write(self._history.end, "POST", "/end")

    async def publish_segment(self, msn: int) -> None:
        """Publishes segment `msn` of every track, and the cues and the event that precede later segments."""
        tracks = script.list_tracks(msn)
        if msn in (0, script.RESTART_MSN):
            # Automatic padding would make the timeline depend on the machine's speed.
            await self._send_write(Write(), "POST", f"/discontinuity?explicit_gaps=true&request_id={msn + 1}")
        for track in tracks:
            if track not in self._history.tracks:
                await self._add_track(track, msn)
            if msn in (script.FIRST_MSNS[track], script.RESTART_MSN):
                await self._send_write(Write(), "PUT", f"/tracks/{track}/init", script.build_init(track, msn))
        for part in range(script.PARTS_PER_SEGMENT):
            uploads = [
                self._upload_part(track, msn, part) for track in tracks if part < script.get_part_count(track, msn)
            ]
            await asyncio.gather(*uploads, asyncio.sleep(PART_INTERVAL_S))
            if part == 0:
                await asyncio.gather(self._post_cues(msn + 1), self._post_event(msn + 2))
        for track in tracks:
            if not script.get_part_count(track, msn):
                write = self._history.closures[track, msn] = Write()
                # The first gap also closes a short segment.
                self._history.closures.setdefault((track, msn - 1), write)
                await self._send_write(write, "POST", f"/tracks/{track}/gaps?next_msn={msn + 1}")

    async def _add_track(self, track: str, first_msn: int) -> None:
        write = self._history.tracks[track] = Write()
        self._history.closures |= {(track, msn): write for msn in range(first_msn)}
        body = json.dumps(self._descriptions[track]).encode()
        await self._send_write(write, "PUT", f"/tracks/{track}?from_msn={first_msn}", body)

    async def _upload_part(self, track: str, msn: int, part: int) -> None:
        upload = UploadedPart(self._generator.randbytes(self._generator.randrange(500, 3000)), Write())
        self._history.parts.setdefault((track, msn), []).append(upload)
        is_last = part == script.PARTS_PER_SEGMENT - 1
        if is_last:
            self._history.closures[track, msn] = upload.write
        query = f"duration_us={script.PART_DURATION_US}&independent={part == 0}&last={is_last}".lower()
        if part == 0:
            query += f"&decode_time_us={script.get_decode_time_us(msn)}"
        if part == 0 and msn in (0, script.RESTART_MSN):
            query += f"&date={format_date(self._history.get_date_us(msn))}"
        response = await self._send_write(
            upload.write, "PUT", f"/tracks/{track}/parts/{msn}/{part}?{query}", upload.body
        )
        upload.location = response.headers["location"]

    async def _post_cues(self, msn: int) -> None:
        """Posts a cue inside segment `msn`, and one that crosses its end. Odd segments use program dates."""
        if msn == script.RESTART_MSN or msn >= script.SEGMENT_COUNT:
            return
        segment_start_us = script.get_decode_time_us(msn)
        file_start_us = segment_start_us if msn % 2 else 0
        body = "WEBVTT\n"
        for index, (start_ms, end_ms) in enumerate([(600, 1100), (1600, 2400)]):
            text = f"cue-{msn}-{index}."
            jitter_ms = self._generator.randrange(-90, 90)
            times_us = [segment_start_us + (time_ms + jitter_ms) * 1000 for time_ms in (start_ms, end_ms)]
            if msn + index not in (script.RESTART_MSN, script.SEGMENT_COUNT):
                self._history.cues[text] = Cue(script.get_run_index(msn), *times_us)
                start, end = (format_cue_time(time_us - file_start_us) for time_us in times_us)
                body += f"\n{start} --> {end}\n{text}\n"
        query = f"?date={format_date(self._history.get_date_us(msn))}" if msn % 2 else ""
        await self._send_write(Write(), "POST", f"/tracks/{script.TEXT_TRACK}/cues{query}", body.encode())

    async def _post_event(self, msn: int) -> None:
        """Announces an event that starts inside segment `msn`, if that is odd."""
        if msn % 2 == 0 or msn >= script.SEGMENT_COUNT:
            return
        date_us = self._history.get_date_us(msn) + self._generator.randrange(200, 900) * 1000
        event = self._history.events[f"event-{msn}"] = Event(date_us, self._generator.choice([1, 3]), Write())
        fields = {"id": f"event-{msn}", "start_date": format_date(date_us), "duration_s": event.duration_s}
        await self._send_write(event.write, "POST", "/events", json.dumps(fields).encode())

    async def _send_write(self, write: Write, method: str, suffix: str, body: bytes = b"") -> Response:
        async def send_attempt() -> Response:
            response = await self.stream.send_ingest(method, suffix, body, {"livetier-revision": str(self._revision)})
            self._revision = max(self._revision, int(response.headers.get("livetier-revision", 0)))
            return response

        response = await send_until_acknowledged(send_attempt)
        write.acknowledged = time.monotonic()
        return response


async def send_until_acknowledged(send: Callable[[], Awaitable[Response]]) -> Response:
    response = await retry_request(send, STALL_TIMEOUT_S)
    if not response.succeeded:
        raise RuntimeError(f"the ingest request failed: {response}")
    return response


def format_date(date_us: int) -> str:
    date = datetime.fromtimestamp(0, UTC) + timedelta(microseconds=date_us)
    return date.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def format_cue_time(time_us: int) -> str:
    return format_date(time_us).partition("T")[2].removesuffix("Z")
