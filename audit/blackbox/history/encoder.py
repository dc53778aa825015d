"""Sends a second stream through the gateway. It has one track, because a busy machine could get a second one padded."""

import asyncio
import subprocess
from functools import partial

from ..fixture import Case, Stream
from . import script
from .publisher import send_until_acknowledged
from .record import History

FFMPEG_OPTIONS = (
    f"-nostdin -v error -f lavfi -i testsrc=size=160x90:rate=10 -t {2 * script.SEGMENT_COUNT} "
    "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -f dash -seg_duration 2 -frag_type duration "
    "-frag_duration 0.5 -init_seg_name init.mp4 -media_seg_name $Number$.m4s encoded.mpd"
)


class Encoder:
    def __init__(self, case: Case, history: History) -> None:
        self._cluster = case.cluster
        self._history = history
        self._media_directory = case.cluster.state_directory / "data" / "encoder"
        self._gateway = case.cluster.connect(case.cluster.select_nodes("gateway")[0], case.protocol)
        self._stream = Stream(case, {"tracks": []}, script.ENCODED_STREAM)
        for client in (self._gateway, *self._stream.origins):
            client.repeats_refusals = False

    async def start_run(self) -> None:
        self._media_directory.mkdir()
        command = ["ffmpeg", *FFMPEG_OPTIONS.split()]
        await asyncio.to_thread(subprocess.run, command, cwd=self._media_directory, check=True)
        await self._send_file("init.mp4")

    async def send_segment(self, msn: int) -> None:
        self._history.encoded_segments.append(await self._send_file(f"{msn + 1}.m4s"))

    async def end_stream(self) -> None:
        """The origin replies once the gateway has published its backlog."""
        await send_until_acknowledged(partial(self._stream.send_ingest, "POST", "/end"))

    async def _send_file(self, name: str) -> bytes:
        body = (self._media_directory / name).read_bytes()
        path = f"/v1/cmaf/{script.ENCODED_STREAM}/run=first/{script.ENCODED_TRACK}/{name}"
        headers = {"authorization": f"Bearer {self._cluster.ingest_token}"}
        await send_until_acknowledged(partial(self._gateway.send_request, "PUT", path, headers, body))
        return body
