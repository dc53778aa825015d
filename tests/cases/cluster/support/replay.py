"""Records ffmpeg's output, replays it to gateways in real time, and compares the published samples with it."""

import asyncio
import functools
import itertools
import struct
import subprocess
import tempfile
from pathlib import Path

from .boxes import build_box, find_box, iterate_boxes
from .environment import HOST, create_run_path, get_time, log_event
from .ffmpeg import H264_OPTIONS
from .published import read_track

WHOLE = "-streaming 0 -ldash 0 -frag_type none"
FORMATS = {
    "documented": "",
    "frames": "-frag_type every_frame",
    "short": "-frag_duration 0.1",
    "second": "-frag_duration 1",
    "whole": WHOLE,
    "whole75": f"{WHOLE} -g 75",
    "gop75": "-g 75",
    "bframes": "-bf 2 -r 30000/1001",
}


def list_samples(data: bytes, init: bytes) -> list[tuple[int, int, bytes]]:
    """Returns the decode time, duration and payload of each sample."""
    samples, default_duration = [], struct.unpack_from(">I", find_box(init, "moov/mvex/trex"), 12)[0]
    for kind, content in iterate_boxes(data):
        if kind == "moof":
            moof = content
        if kind != "mdat":
            continue
        header, run = find_box(moof, "traf/tfhd"), find_box(moof, "traf/trun")
        values = iter(struct.unpack(f">{len(header) // 4}I", header)[2:])
        defaults = {bit: next(values) for bit in (2, 8, 16) if header[3] & bit}
        flags, count, *rest = struct.unpack(f">{len(run) // 4}I", run)
        values, offset = iter(rest[bool(flags & 1) + bool(flags & 4) :]), 0
        ticks = int.from_bytes(find_box(moof, "traf/tfdt")[4:], "big", signed=True)
        for _ in range(count):
            fields = {bit: next(values) for bit in (0x100, 0x200, 0x400, 0x800) if flags & bit}
            duration, size = fields.get(0x100, defaults.get(8, default_duration)), fields.get(0x200, defaults.get(16))
            samples.append((ticks, duration, content[offset : offset + size]))
            ticks, offset = ticks + duration, offset + size
    return samples


@functools.cache
def record_media(options: str, duration_s: float) -> dict:
    """Returns track -> (init, timescale, segments). A segment is a list of (end_s, fragment)."""
    with tempfile.TemporaryDirectory() as directory:
        source = f"testsrc2=s=96x64:r=30:d={duration_s}[out0];anoisesrc=r=48000:d={duration_s}[out1]"
        command = (
            f"ffmpeg -v fatal -nostdin -f lavfi -i {source} -map 0:v -map 0:a {H264_OPTIONS} -g 60 -c:a aac -aac_coder fast -b:a 32k "
            "-f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration -frag_duration 0.333 -use_timeline 0 "
            f"-format_options movflags=+cmaf {options} {directory}/manifest.mpd"
        )
        subprocess.run(command.split(), check=True)
        media = {}
        for track in ("stream0", "stream1"):
            init, segments = Path(directory, f"init-{track}.m4s").read_bytes(), []
            timescale = struct.unpack_from(">I", find_box(init, "moov/trak/mdia/mdhd"), 12)[0]
            for path in sorted(Path(directory).glob(f"chunk-{track}-*.m4s")):
                fragments, data = [], b""
                for kind, content in iterate_boxes(path.read_bytes()):
                    data += build_box(kind.encode(), content)
                    if kind == "mdat":
                        fragments.append((sum(list_samples(data, init)[-1][:2]) / timescale, data))
                        data = b""
                segments.append(fragments)
            media[track] = init, timescale, segments
        return media


class Replay:
    """One encoder run, which can feed several gateways."""

    def __init__(self, cluster, stream: str, media: dict, delay_s=0.0) -> None:
        self.cluster, self.stream, self.media, self.start_time = cluster, stream, media, get_time() + delay_s
        self.run_path = create_run_path(stream, "replay")
        self.replies = []  # (gateway, track, index, status, time)

    async def send_segment(self, gateway: str, track: str, index: int, lag_s: float, stop_s: float) -> int:
        writer, status, fragments = None, 0, self.media[track][2][index]
        try:
            reader, writer = await asyncio.open_connection(HOST, self.cluster.get_gateway_port(gateway))
            writer.write(
                f"PUT /v1/cmaf/{self.run_path}/chunk-{track}-{index + 1:05}.m4s HTTP/1.1\r\nHost: {HOST}\r\n"
                f"Transfer-Encoding: chunked\r\nAuthorization: Bearer {self.cluster.tokens['ingest']}\r\n\r\n".encode()
            )
            for end_s, data in fragments:
                if end_s > stop_s:
                    raise EOFError
                await asyncio.sleep(self.start_time + lag_s + end_s - get_time())
                writer.write(b"%x\r\n%s\r\n" % (len(data), data))
                await writer.drain()
            writer.write(b"0\r\n\r\n")
            status = int((await asyncio.wait_for(reader.readuntil(b"\r\n"), 30)).split()[1])
        except (OSError, EOFError, TimeoutError):
            pass
        finally:
            if writer:
                writer.close()
        self.replies.append((gateway, track, index, status, get_time()))
        return status

    async def send_media(self, gateway="gateway-1", lag_s=0.0, stop_s=1e9, has_retries=False, audio_lag_s=0.0) -> None:
        async def send_track(track: str, lag_s: float) -> None:
            init, _, segments = self.media[track]
            await asyncio.sleep(self.start_time + lag_s - get_time())
            await self.cluster.upload_file(self.run_path, f"init-{track}.m4s", init, gateway)
            tasks = []
            for index, fragments in enumerate(segments):
                if fragments[0][0] > stop_s:
                    break
                await asyncio.sleep(self.start_time + lag_s + fragments[0][0] - get_time())
                if not has_retries:
                    tasks.append(asyncio.create_task(self.send_segment(gateway, track, index, lag_s, stop_s)))
                while has_retries and await self.send_segment(gateway, track, index, lag_s, stop_s) in (0, 503, 507):
                    await asyncio.sleep(1)
                    await self.cluster.upload_file(self.run_path, f"init-{track}.m4s", init, gateway)
            await asyncio.gather(*tasks)

        await asyncio.gather(send_track("stream0", lag_s), send_track("stream1", lag_s + audio_lag_s))

    async def check_samples(self, confirmed_before=float("inf")) -> None:
        for track, (init, timescale, segments) in self.media.items():
            sent = [list_samples(b"".join(data for _, data in fragments), init) for fragments in segments]
            replies = [reply for reply in self.replies if reply[1] == track and reply[4] < confirmed_before]
            confirmed = {sample for reply in replies if reply[3] == 200 for sample in sent[reply[2]]}
            published, samples, words = await read_track(self.cluster, track, self.stream), [], []
            for previous, segment in zip([None, *published], published):
                added = list_samples(segment.body, init)
                words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
                words.append("gap" if segment.is_gap else str(len(added)))
                samples += added
            errors = sorted({(reply[0][-1], reply[3]) for reply in replies if reply[3] not in (0, 200)})
            summary = f"{self.stream}/{track}: {' '.join(words)} errors={errors}"
            problems = []
            if lost := sorted(confirmed - set(samples)):
                problems.append(
                    f"{len(lost)} confirmed samples are lost, from {lost[0][0] / timescale:.2f} to {lost[-1][0] / timescale:.2f} s"
                )
            if any(earlier[0] >= later[0] for earlier, later in itertools.pairwise(samples)):
                problems.append(f"samples are out of order, and {len(samples) - len(set(samples))} are repeated")
            if set(samples) - {sample for segment in sent for sample in segment}:
                problems.append("a published sample was never sent")
            if problems:
                self.cluster.add_violation("samples", f"{summary}: {'; '.join(problems)}")
            else:
                log_event(summary)
