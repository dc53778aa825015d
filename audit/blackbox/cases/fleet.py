"""`livetier fleet` and `livetier check` against an LL-HLS server that is not livetier, with and without defects."""

import asyncio
import contextlib
import random
import re
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime
from urllib.parse import parse_qs, urlsplit

from ..fixture import Case
from .commands import expect_exit

PART_DURATION_S = 0.5
PART_COUNT = 4
PART_BYTES = 3000
DEFECT_START_S = 3

VARIATIONS = ["plain", "chunked", "closing", "no-hints", "no-dates", "crlf", "absolute-uris", "byte-ranges", "redirect"]
DEFECTS = [
    "other-bytes",
    "short-body",
    "empty-body",
    "missing-part",
    "missing-hint",
    "step-back",
    "jump",
    "early-reply",
    "renamed",
    "no-retry-after",
    "frozen",
]


async def check_correct_servers(case: Case) -> None:
    await asyncio.gather(*(run_fleet(case, behavior, 0) for behavior in VARIATIONS))


async def check_defective_servers(case: Case) -> None:
    await asyncio.gather(*(run_fleet(case, behavior, 1) for behavior in DEFECTS))


async def check_opaque_streams(case: Case) -> None:
    """The verdict on a healthy stream must not depend on its bytes, its dates or its history."""

    async def play_stream(history_count: int, date: str | None) -> None:
        stream = await case.create_stream("v0 v1 a0")
        url = f"{case.cluster.edges[0].http_url}/live/{stream.name}/master.m3u8"
        start, max_delay_s, max_upload_s = time.time(), 0.0, 0.0
        for index in range(history_count + 36):
            if index == history_count:
                start = time.time()
                fleet = asyncio.create_task(expect_exit(case, 0, f"fleet {url} --viewers 10 --duration 8"))
            scheduled = start + (index - history_count) / 3
            await asyncio.sleep(scheduled - time.time())
            for track in ("v0", "v1", "a0"):
                sent = time.time()
                await stream.publish_part((track, (1 << 63) + index // 6, index % 6), date=date)
                if index >= history_count:
                    max_delay_s = max(max_delay_s, time.time() - scheduled)
                    max_upload_s = max(max_upload_s, time.time() - sent)
        case.note += f"{stream.name}: up to {max_delay_s:.2f} s behind schedule, slowest upload {max_upload_s:.2f} s. "
        await fleet

    await asyncio.gather(
        play_stream(0, None), play_stream(1, None), play_stream(60, None), play_stream(24, "2001-01-01T00:00:00Z")
    )


async def run_fleet(case: Case, behavior: str, exit_status: int) -> None:
    server = await asyncio.start_server(MockServer(behavior).serve_connection, "127.0.0.1", 0)
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/index.m3u8"
    await expect_exit(case, exit_status, f"fleet {url} --viewers 4 --duration 10 --output-dir {behavior}")
    await expect_exit(case, exit_status, f"check {behavior}")
    server.close()


@dataclass
class MockServer:
    behavior: str
    media_count: int = 0
    start: float = field(default_factory=time.time)

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.CancelledError):
            while True:
                request = (await reader.readuntil(b"\r\n\r\n")).decode()
                status, headers, body = await self._build_reply(request)
                if self.behavior == "chunked":
                    headers, body = (
                        headers + "Transfer-Encoding: chunked\r\n",
                        b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body),
                    )
                else:
                    headers += f"Content-Length: {len(body)}\r\n"
                version = "1.0" if self.behavior == "closing" else "1.1"
                writer.write(f"HTTP/{version} {status} Status\r\n{headers}\r\n".encode() + body)
                if self.behavior == "closing":
                    return

    def _has_defect(self, name: str) -> bool:
        return self.behavior == name and time.time() > self.start + DEFECT_START_S

    def _count_parts(self) -> int:
        elapsed_s = DEFECT_START_S if self._has_defect("frozen") else time.time() - self.start
        return 400 + int(elapsed_s / PART_DURATION_S) + 80 * self._has_defect("jump")

    async def _wait_for_part(self, index: int) -> None:
        while index >= self._count_parts():
            await asyncio.sleep(0.01)

    async def _build_reply(self, request: str) -> tuple[int, str, bytes]:
        target = urlsplit(request.split()[1])
        if target.path == "/index.m3u8" and self.behavior == "redirect":
            return 302, "Location: /moved/index.m3u8\r\n", b""
        if target.path.endswith("index.m3u8"):
            return 200, "", b"#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=48000\nvideo/media.m3u8?session=1\n"
        if target.path.endswith("media.m3u8"):
            query = {name: int(values[0]) for name, values in parse_qs(target.query).items()}
            if "_HLS_msn" in query and not self._has_defect("early-reply"):
                await self._wait_for_part(
                    query["_HLS_msn"] * PART_COUNT + min(query.get("_HLS_part", PART_COUNT - 1), PART_COUNT)
                )
            return 200, "", self._render_playlist(self._count_parts() - 24 * self._has_defect("step-back"))
        return await self._build_media_reply(target.path, request)

    async def _build_media_reply(self, path: str, request: str) -> tuple[int, str, bytes]:
        msn, *parts = map(int, re.findall(r"\d+", path.removesuffix(".mp4")))
        status, headers = 200, ""
        if match := re.search(r"range: bytes=(\d+)-(\d+)", request.lower()):
            status, headers, parts = (
                206,
                f"Content-Range: bytes {match[1]}-{match[2]}/*\r\n",
                [int(match[1]) // PART_BYTES],
            )
        indexes = [msn * PART_COUNT + part for part in parts or range(PART_COUNT)]
        if self._has_defect("missing-hint") and indexes[-1] >= self._count_parts():
            return 404, "", b""
        await self._wait_for_part(indexes[-1])
        if self._has_defect("missing-part") and indexes[-1] % 5 == 0:
            return 404, "", b""
        self.media_count += 1
        body = b"".join(random.Random(index).randbytes(PART_BYTES) for index in indexes)
        defective_replies = {
            "other-bytes": (200, "", body[::-1]),
            "short-body": (200, "", body[:100]),
            "empty-body": (200, "", b""),
            "no-retry-after": (503, "", b""),
        }
        if self.behavior in defective_replies and self._has_defect(self.behavior) and self.media_count % 3 == 0:
            return defective_replies[self.behavior]
        return status, headers, body

    def _render_playlist(self, count: int) -> bytes:
        first_msn = count // PART_COUNT - 8
        prefix = "/media/" if self.behavior == "absolute-uris" or self._has_defect("renamed") else ""
        lines = [
            "#EXTM3U",
            "#EXT-X-VERSION:6",
            "#EXT-X-TARGETDURATION:2",
            f"#EXT-X-PART-INF:PART-TARGET={PART_DURATION_S}",
        ]
        lines += [
            "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.5",
            f"#EXT-X-MEDIA-SEQUENCE:{first_msn}",
            '#EXT-X-MAP:URI="0.mp4"',
        ]
        for index in range(first_msn * PART_COUNT, count):
            msn, part = divmod(index, PART_COUNT)
            if part == 0 and self.behavior != "no-dates":
                date = datetime.fromtimestamp(self.start + (index - 400) * PART_DURATION_S, UTC)
                lines.append(f"#EXT-X-PROGRAM-DATE-TIME:{date.isoformat(timespec='milliseconds')}")
            if msn >= first_msn + 5:
                uri = (
                    f'"{msn}.mp4",BYTERANGE="{PART_BYTES}@{part * PART_BYTES}"'
                    if self.behavior == "byte-ranges"
                    else f'"{prefix}{msn}.{part}.mp4"'
                )
                lines.append(f"#EXT-X-PART:DURATION={PART_DURATION_S},URI={uri}" + ",INDEPENDENT=YES" * (part == 0))
            if part == PART_COUNT - 1:
                lines += ["#EXTINF:2,title", f"{prefix}{msn}.mp4"]
        if self.behavior not in ("no-hints", "byte-ranges"):
            lines.append(f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="{prefix}{count // PART_COUNT}.{count % PART_COUNT}.mp4"')
        return ("\r\n" if self.behavior == "crlf" else "\n").join([*lines, ""]).encode()
