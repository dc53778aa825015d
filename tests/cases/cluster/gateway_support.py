"""A cluster with gateways, a scripted CMAF encoder, ffmpeg commands and a read-back checker for the gateway cases."""

from __future__ import annotations

import asyncio
import contextlib
import json
import posixpath
import random
import re
import shutil
import struct
import subprocess
import sys
from dataclasses import dataclass, field

from audit_support import BASE_PORT, HOST, Cluster, Response, get_time, log_event, parse_playlist
from run_names import create_run_path

IS_CONTROL = "--control" in sys.argv
TIMESCALE = 90_000
SEGMENT_DURATION_S = 2
TAG_PATTERN = re.compile(rb"<(\w+):([\w-]+):(\d+):(\d+)>")


class GatewayCluster(Cluster):
    """Three origins, one shield, one edge and `gateway_count` gateways."""

    def __init__(self, gateway_count=1, settings="", has_gateway_proxies=False) -> None:
        super().__init__(shield_count=1, edge_count=1, settings=settings)
        self.gateways = [f"gateway-{index + 1}" for index in range(gateway_count)]
        self.names += self.gateways
        self.proxied_gateways = self.gateways * has_gateway_proxies
        self.mounts = []
        self.ports = {name: BASE_PORT + 5 * index for index, name in enumerate(self.names)}

    def close(self) -> None:
        for name in list(self.processes):
            self.kill_node(name, is_quiet=True)
        for directory in self.mounts:
            subprocess.run(["umount", directory], check=False)
        super().close()

    def mount_small_disk(self, name: str, size_mib: int) -> None:
        """Puts the node's data directory on a tmpfs. Needs root, or `unshare -rm`. Call it before `start`."""
        directory = self.get_data_directory(name)
        directory.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory], check=True)
        self.mounts.append(directory)

    def fill_disk(self, name: str) -> None:
        directory = self.get_data_directory(name)
        with open(directory / "filler", "wb", buffering=0) as file, contextlib.suppress(OSError):
            file.writelines(bytes(4096) for _ in range(shutil.disk_usage(directory).total // 4096))
        log_event(f"filled the disk of {name}")

    def free_disk(self, name: str) -> None:
        (self.get_data_directory(name) / "filler").unlink(missing_ok=True)

    def get_gateway_port(self, gateway="gateway-1") -> int:
        return self.ports[gateway] + 1

    async def upload_file(
        self, run_path: str, path: str, body: bytes, gateway="gateway-1", token=None, timeout_s=20.0
    ) -> Response:
        """`run_path` is the name of a stream, or a result of `create_run_path`."""
        headers = {"Authorization": f"Bearer {token or self.tokens['ingest']}"}
        return await self.send_once(
            self.get_gateway_port(gateway),
            f"/v1/cmaf/{run_path}/{path}",
            method="PUT",
            body=body,
            headers=headers,
            timeout_s=timeout_s,
        )

    async def send_to_origin(self, path: str, method="GET", scope="ingest", origin="origin-1", body=b"") -> Response:
        headers = {"Authorization": f"Bearer {self.tokens[scope]}"}
        return await self.send_once(self.ports[origin] + 1, path, method=method, headers=headers, body=body)

    async def get_gateway_counters(self, gateway="gateway-1") -> dict[str, int]:
        metrics = await self.get_metrics(gateway)
        return {
            key.removeprefix("gateway_"): int(value)
            for key, value in metrics.items()
            if key.startswith("gateway_") and value
        }

    async def count_gateway_failures(self, gateway="gateway-1", ignored=("origin_unavailable",)) -> int:
        counters = await self.get_gateway_counters(gateway)
        return sum(
            value
            for key, value in counters.items()
            if key.startswith("failures") and not any(word in key for word in ignored)
        )

    async def wait_until_drained(self, timeout_s=30.0) -> bool:
        """Waits until the spool of every running gateway is empty."""
        deadline = get_time() + timeout_s
        while get_time() < deadline:
            sizes = [
                (await self.get_gateway_counters(name)).get("spool_bytes", 0)
                for name in self.gateways
                if name in self.processes
            ]
            if not any(sizes):
                await asyncio.sleep(1)
                return True
            await asyncio.sleep(0.2)
        return False

    def start_ffmpeg(
        self, stream="final", size="320x180", gateway="gateway-1", options="", is_streaming=True
    ) -> subprocess.Popen:
        """Starts the command of docs/encoders.md with one video rendition and audio. `options` override the output options."""
        command = [
            "ffmpeg",
            "-v",
            "error",
            "-nostdin",
            "-re",
            "-f",
            "lavfi",
            "-i",
            f"testsrc2=s={size}:r=30[out0];sine=r=48000[out1]",
        ]
        command += [
            "-map",
            "0:v",
            "-c:v",
            "libx264",
            "-threads",
            "1",
            "-preset",
            "ultrafast",
            "-tune",
            "zerolatency",
            "-g",
            "60",
            "-sc_threshold",
            "0",
            "-b:v",
            "300k",
            "-map",
            "0:a",
            "-c:a",
            "aac",
            "-f",
            "dash",
            "-seg_duration",
            "2",
            "-frag_type",
            "duration",
            "-frag_duration",
            "0.333",
            "-use_timeline",
            "0",
            "-format_options",
            "movflags=+cmaf",
            "-method",
            "PUT",
            "-ignore_io_errors",
            "1",
        ]
        command += ["-streaming", "1", "-ldash", "1"] if is_streaming else []
        url = f"http://{HOST}:{self.get_gateway_port(gateway)}/v1/cmaf/{create_run_path(stream)}/manifest.mpd"
        command += [*options.split(), "-http_opts", f"headers='Authorization: Bearer {self.tokens['ingest']}'", url]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        self.helper_processes.append(process)
        log_event(f"started ffmpeg with size={size} for {gateway}")
        return process


def build_box(kind: bytes, *contents: bytes) -> bytes:
    content = b"".join(contents)
    return struct.pack(">I", 8 + len(content)) + kind + content


def build_init(track: str, width=320) -> bytes:
    """Returns an H.264 initialization section, or an Opus one if `track` starts with "audio"."""
    if track.startswith("audio"):
        handler = b"soun"
        entry = build_box(
            b"Opus", bytes(16), struct.pack(">HH", 2, 16), bytes(8), build_box(b"dOps", bytes([0, 2]), bytes(9))
        )
    else:
        handler = b"vide"
        entry = build_box(
            b"avc1", bytes(24), struct.pack(">HH", width, 180), bytes(50), build_box(b"avcC", bytes([1, 0x64, 0, 0x1E]))
        )
    media = build_box(
        b"mdia",
        build_box(b"mdhd", bytes(12), struct.pack(">IIHH", TIMESCALE, 0, 0x55C4, 0)),
        build_box(b"hdlr", bytes(8), handler, bytes(13)),
        build_box(b"minf", build_box(b"stbl", build_box(b"stsd", struct.pack(">II", 0, 1), entry))),
    )
    extends = build_box(b"mvex", build_box(b"trex", struct.pack(">6I", 0, 1, 1, 0, 0, 0)))
    return build_box(b"ftyp", b"cmfc", bytes(4)) + build_box(b"moov", build_box(b"trak", media), extends)


def build_fragment(start_ticks: int, duration_ticks: int, is_key_frame: bool, payload: bytes) -> bytes:
    flags = 0x02000000 if is_key_frame else 0x01010000
    traf = build_box(
        b"traf",
        build_box(b"tfhd", struct.pack(">4I", 0x020028, 1, duration_ticks, flags)),
        build_box(b"tfdt", struct.pack(">IQ", 1 << 24, start_ticks)),
        build_box(b"trun", struct.pack(">II", 0, 1)),
    )
    prefix = build_box(b"styp", b"msdh", bytes(4)) if is_key_frame else b""
    return prefix + build_box(b"moof", build_box(b"mfhd", bytes(8)), traf) + build_box(b"mdat", payload)


@dataclass
class ScriptedEncoder:
    """Sends 2 s segments. Each fragment carries the tag <run:track:segment:index>, which identifies it after playback."""

    cluster: GatewayCluster
    run: str = "a"
    stream: str = "final"
    gateway: str = "gateway-1"
    tracks: tuple = ("video", "audio")
    width: int = 320
    fragment_count: int = 6
    payload_bytes: int = 2000
    token: str | None = None
    offsets_s: dict = field(default_factory=dict)  # track -> seconds added to its decode times
    statuses: dict = field(default_factory=dict)  # (track, segment) -> status of the latest request
    inits: dict = field(default_factory=dict)
    run_path: str = ""

    def __post_init__(self) -> None:
        self.run_path = self.run_path or create_run_path(self.stream, self.run, self.gateway)

    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        duration_ticks = SEGMENT_DURATION_S * TIMESCALE // self.fragment_count
        start_ticks = round((segment * SEGMENT_DURATION_S + self.offsets_s.get(track, 0)) * TIMESCALE)
        tags = [f"<{self.run}:{track}:{segment}:{index}>" for index in range(self.fragment_count)]
        return [
            build_fragment(
                start_ticks + index * duration_ticks,
                duration_ticks,
                index == 0,
                tag.encode() + random.Random(tag).randbytes(self.payload_bytes).replace(b"<", b"."),
            )
            for index, tag in enumerate(tags)
        ]

    async def send_inits(self, tracks=None) -> list[int]:
        statuses = []
        for track in tracks or self.tracks:
            self.inits[track] = build_init(track, self.width)
            statuses.append(
                (
                    await self.cluster.upload_file(
                        self.run_path, f"{track}/init.mp4", self.inits[track], self.gateway, self.token
                    )
                ).status
            )
        return statuses

    async def send_segment(
        self, track: str, segment: int, is_paced=True, last_fragment_delay_s=0.0, start_time=None
    ) -> int:
        """Sends one chunked request, in real time if `is_paced`. Returns its status, or 0 without a reply."""
        writer, status, start_time = None, 0, start_time or get_time()
        try:
            async with asyncio.timeout(30):
                reader, writer = await asyncio.open_connection(HOST, self.cluster.get_gateway_port(self.gateway))
                writer.write(
                    f"PUT /v1/cmaf/{self.run_path}/{track}/{segment}.m4s HTTP/1.1\r\nHost: {HOST}\r\nTransfer-Encoding: chunked\r\n"
                    f"Authorization: Bearer {self.token or self.cluster.tokens['ingest']}\r\n\r\n".encode()
                )
                for index, fragment in enumerate(self.build_fragments(track, segment)):
                    if is_paced:
                        await asyncio.sleep(start_time + index * SEGMENT_DURATION_S / self.fragment_count - get_time())
                    if last_fragment_delay_s and index == self.fragment_count - 1:
                        await asyncio.sleep(last_fragment_delay_s)
                    writer.write(b"%x\r\n%s\r\n" % (len(fragment), fragment))
                    await writer.drain()
                writer.write(b"0\r\n\r\n")
                status = int((await reader.readuntil(b"\r\n")).split()[1])
        except (OSError, EOFError, TimeoutError):
            pass
        finally:
            if writer:
                writer.close()
        self.statuses[track, segment] = status
        return status

    async def send_segments(self, segments, is_paced=True, is_omitted=lambda track, segment: False) -> None:
        """Starts the requests of one segment every 2 s, and waits for all replies."""
        tasks, start_time = [], get_time()
        try:
            for index, segment in enumerate(segments):
                tasks += [
                    asyncio.create_task(self.send_segment(track, segment, is_paced))
                    for track in self.tracks
                    if not is_omitted(track, segment)
                ]
                await asyncio.sleep(start_time + (index + 1) * SEGMENT_DURATION_S - get_time())
            await asyncio.gather(*tasks)
        finally:
            for task in tasks:
                task.cancel()

    def list_confirmed(self, track: str) -> list[int]:
        return sorted(
            segment for (name, segment), status in self.statuses.items() if name == track and status // 100 == 2
        )


@dataclass
class PublishedSegment:
    msn: int
    discontinuity: int
    is_gap: bool = False
    init: bytes = b""
    body: bytes = b""
    is_of_other_track: bool = False

    def list_tags(self) -> list[tuple[str, int, int]]:
        """Returns (run, segment, index) of each fragment."""
        return [(run.decode(), int(segment), int(index)) for run, _, segment, index in TAG_PATTERN.findall(self.body)]


async def read_track(cluster: GatewayCluster, track: str, stream="final") -> list[PublishedSegment]:
    """Fetches every segment of the rewind playlist from the edge, and the parts of the open segment."""
    status = await cluster.send_to_origin(f"/v1/streams/{stream}")
    if status.status == 404:
        return []
    directory = f"/live/{stream}/{json.loads(status.body)['epoch']}/{track}/"

    async def fetch_body(name: str) -> bytes:
        for _ in range(20):
            response = await cluster.fetch_from_edge("edge-1", posixpath.normpath(directory + name))
            if response.is_success:
                return response.body
            await asyncio.sleep(0.3)
        raise RuntimeError(f"{directory}{name}: {response.describe()}")

    text = (await fetch_body("dvr.m3u8")).decode()
    playlist, segments, inits = parse_playlist(text), [], {}
    open_uris = re.findall(r'#EXT-X-PART:.*URI="([^"]+)"', text.rpartition("#EXTINF")[2])
    uris = {msn: [uri] for msn, uri in playlist.segments.items()}
    if open_uris:
        uris[playlist.first_msn + len(playlist.segments)] = open_uris
    for msn, names in uris.items():
        # The gaps of a dead audio track name the segments of another track.
        is_gap = msn in playlist.gaps or names[0].startswith("../")
        segment = PublishedSegment(msn, playlist.discontinuities.get(msn, text.count("#EXT-X-DISCONTINUITY\n")), is_gap)
        segment.is_of_other_track = names[0].startswith("../")
        if not segment.is_gap:
            if playlist.inits[msn] not in inits:
                inits[playlist.inits[msn]] = await fetch_body(playlist.inits[msn])
            segment.init, segment.body = (
                inits[playlist.inits[msn]],
                b"".join([await fetch_body(name) for name in names]),
            )
        segments.append(segment)
    return segments


def format_segments(segments: list[PublishedSegment], fragment_count=6) -> str:
    """Returns for example "a0 a1(3) | gap b2": run and segment, the fragment count if incomplete, and "|" for a discontinuity."""
    words = []
    for previous, segment in zip([None, *segments], segments):
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        keys = [f"{run}{number}" for run, number, _ in segment.list_tags()]
        names = [
            key if keys.count(key) == fragment_count else f"{key}({keys.count(key)})" for key in dict.fromkeys(keys)
        ]
        words.append("gap" if segment.is_gap else "+".join(names))
    return " ".join(words)


async def read_tags(
    cluster: GatewayCluster, track: str, stream="final", fragment_count=6
) -> list[tuple[str, int, int]]:
    segments = await read_track(cluster, track, stream)
    log_event(f"{stream}/{track}: {format_segments(segments, fragment_count)}")
    return [tag for segment in segments for tag in segment.list_tags()]


def list_lost_segments(encoder: ScriptedEncoder, track: str, tags) -> list[int]:
    """Returns the segments that got 2xx and lack at least one fragment in `tags`."""
    published = set(tags)
    return [
        segment
        for segment in encoder.list_confirmed(track)
        if any((encoder.run, segment, index) not in published for index in range(encoder.fragment_count))
    ]


def list_repeated_segments(tags) -> list[tuple[str, int]]:
    return sorted({tag[:2] for tag in tags if tags.count(tag) > 1})


def probe_frames(segment: PublishedSegment) -> tuple[list[tuple[int, int]], str]:
    """Returns (pts, width) of each decoded video frame, and ffprobe's error output."""
    probe = subprocess.run(
        ["ffprobe", "-v", "error", "-show_entries", "frame=width,pts", "-of", "csv=p=0", "-"],
        input=segment.init + segment.body,
        capture_output=True,
        check=False,
    )
    lines = [line.split(",") for line in probe.stdout.decode().splitlines() if line[:1].isdigit()]
    return [(int(fields[0]), int(fields[1])) for fields in lines], probe.stderr.decode()


def summarize_frames(segments: list[PublishedSegment]) -> tuple[str, int]:
    """Returns each video segment as START_S/FRAME_COUNT, and the total frame count. Assumes ffmpeg's timescale for 30 frames a second."""
    words, frame_count = [], 0
    for previous, segment in zip([None, *segments], segments):
        words += ["|"] * bool(previous and previous.discontinuity != segment.discontinuity)
        frames = [] if segment.is_gap else probe_frames(segment)[0]
        words.append(
            f"{frames[0][0] / 15360:.0f}/{len(frames)}" if frames else "gap" if segment.is_gap else "undecodable"
        )
        frame_count += len(frames)
    return " ".join(words), frame_count


def run_case(run_scenario, small_disks_mib=None, **cluster_options) -> None:
    """Runs `run_scenario(cluster)`. The exit status is 1 after a violation, and 2 after a set-up error."""
    cluster = GatewayCluster(**cluster_options)

    async def run_with_cluster() -> None:
        try:
            async with asyncio.timeout(300):
                for name, size_mib in (small_disks_mib or {}).items():
                    cluster.mount_small_disk(name, size_mib)
                await cluster.start()
                await run_scenario(cluster)
        finally:
            cluster.close()

    try:
        asyncio.run(run_with_cluster())
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    print(f"violations: {len(cluster.violations)}")
    sys.exit(1 if cluster.violations else 0)
