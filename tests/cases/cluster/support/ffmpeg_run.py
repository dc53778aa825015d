"""A run of ffmpeg behind a proxy that records its samples, so that they can be compared with the published ones."""

import asyncio
import contextlib
import re
import subprocess
from dataclasses import dataclass

from .boxes import iterate_box_ranges, split_boxes
from .environment import HOST, get_time, wait_until
from .ffmpeg import TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER
from .ingest_history import Run, parse_samples


@dataclass(eq=False)
class FfmpegRun(Run):
    """One ffmpeg process. A proxy records the samples of each request, and its status."""

    process: subprocess.Popen | None = None
    manifest_delay_s: float = 0.0

    async def forward_request(self, reader, writer) -> None:
        upstreams, samples, pending = [], [], b""
        try:
            head = await reader.readuntil(b"\r\n\r\n")
            path = head.split()[1].decode()
            match = re.search(r"stream\d+", path.rpartition("/")[2])
            track = match[0] if match else path.split("/")[4 + self.is_named].removesuffix(".mp4")
            await asyncio.sleep(self.manifest_delay_s * path.endswith(".mpd"))
            for gateway in self.gateways:
                with contextlib.suppress(OSError):
                    upstreams.append(await asyncio.open_connection(HOST, self.stream.cluster.get_gateway_port(gateway)))
                    upstreams[-1][1].write(head)
            while True:
                line = await reader.readuntil(b"\r\n")
                chunk = await reader.readexactly(int(line, 16) + 2)
                for _, upstream in upstreams:
                    if not upstream.is_closing():
                        upstream.write(line + chunk)
                pending += b"" if path.endswith((".mpd", ".m3u8")) else chunk[:-2]
                while item := split_item(pending):
                    pending = pending[len(item) :]
                    if split_boxes(item)[-1][0] == b"moov":
                        self.inits[track] = item
                    for sample in parse_samples(item):
                        self.started_at = self.started_at or get_time() - 0.35
                        self.add_sample(track, sample)
                        samples.append(sample)
                if len(chunk) == 2:
                    break
            for upstream_reader, _ in upstreams:
                reply = await asyncio.wait_for(upstream_reader.read(4096), 30)
                status = reply[9:12].decode() + b"".join(re.findall(rb'"reason": ?"(\w+)"', reply)).decode()
                self.statuses[status or "0"] += 1
                self.stream.events.append(f"{get_time():.2f} {path} {status} {reply.partition(b'{')[2][:200]}")
                for sample in samples:
                    sample.is_confirmed |= status == "200"
                    sample.statuses.append(status)
        except (OSError, EOFError, TimeoutError):
            self.statuses["0"] += 1
        finally:
            for other in [writer, *(upstream for _, upstream in upstreams)]:
                other.close()

    async def run_ffmpeg(self, port: int, input_options: str, outputs: dict[str, str], duration_s: float) -> None:
        """`outputs` maps a path under the run's directory to its options. `port` is the proxy's."""
        server = await asyncio.start_server(self.forward_request, HOST, port)
        url = f"http://{HOST}:{port}/v1/cmaf/{self.stream.name}{f'/run={self.name}' * self.is_named}"
        header = f"Authorization: Bearer {self.stream.cluster.tokens['ingest']}"
        command = ["ffmpeg", "-v", "fatal", "-nostdin", *input_options.split()]
        for path, options in outputs.items():
            command += options.split()
            command += ["-http_opts", f"headers='{header}'"] if path.endswith("mpd") else ["-headers", header]
            command.append(f"{url}/{path}")
        self.stream.runs.append(self)
        self.process = subprocess.Popen(command)
        self.stream.cluster.helper_processes.append(self.process)
        await wait_until(lambda: self.process.poll() is not None, duration_s)
        self.process.terminate()
        await wait_until(lambda: self.process.poll() is not None, 10)
        await asyncio.sleep(0.5)
        server.close()


def split_item(data: bytes) -> bytes:
    """Returns the boxes up to the first complete `moov` or `mdat` box, or no bytes."""
    ends = (end for kind, _, end in iterate_box_ranges(data) if kind in (b"moov", b"mdat") and end <= len(data))
    return data[: next(ends, 0)]


def create_track_outputs(tracks: dict[str, str], options="") -> dict[str, str]:
    """Returns one DASH output for each of `tracks`, which maps a name to its own options. `options` override the muxer's."""
    muxer = f"{UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} {options}"
    return {f"{name}/manifest.mpd": f"{track_options} {muxer}" for name, track_options in tracks.items()}


def format_input(seed: int) -> str:
    """Returns the options of a real-time input in which every sample is unique."""
    video = f"testsrc2=s=64x36:r=30,noise=alls=60:allf=t:all_seed={seed}"
    return f"-re -f lavfi -i {video}[out0];anoisesrc=r=48000:seed={seed}[out1]"
