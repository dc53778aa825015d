"""Encoders, a recording viewer and read-back checks for a `Deployment` with a gateway. They block, or run on threads."""

import contextlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from blackbox.playlist import parse_media_playlist

from .client import Response
from .deployment import CONFIG_ARGUMENTS, ORIGINS, Deployment
from .environment import create_run_path, get_time, log_event, require_condition
from .ffmpeg import DASH_OUTPUT, H264_OPTIONS, STREAMING_OPTIONS, start_dash_output
from .scripted_encoder import TAG_PATTERN, ScriptedEncoder, build_init

TRACKS = ("video", "audio")
ROTATION_STEPS = (
    "cat old-ca.pem next/ca.pem > cluster/ca.pem",
    "cat next/ca.pem old-ca.pem > cluster/ca.pem && cp next/secrets/ca.key cluster/secrets/",
    "cp next/ca.pem cluster/ca.pem",
)


class TaggedEncoder:
    """Sends tagged 2 s segments in real time, one chunked request each, and never repeats one."""

    def __init__(self, deployment, stream="final", run="a", gateway="gateway-1", width=320, is_gateway_down=False):
        self.deployment, self.stream, self.run, self.gateway = deployment, stream, run, gateway
        self.token, self.statuses, self.is_stopping = deployment.read_token("ingest"), {}, False
        self.builder, self.errors = ScriptedEncoder(None, run=run), set()
        # A release without run names would take one for a part of the track's name.
        is_upgraded = "LIVETIER_PREVIOUS" in Path(sys.argv[0]).read_text()
        self.run_path = stream if is_upgraded else create_run_path(stream, run, (gateway, "tagged"))
        self.inits = {track: build_init(track, width) for track in TRACKS}
        for track, body in self.inits.items():
            path = f"/v1/cmaf/{self.run_path}/{track}/init.mp4"
            response = deployment.send_cleartext(gateway, path, method="PUT", body=body, token=self.token, timeout_s=10)
            require_condition(is_gateway_down or response.status // 100 == 2, f"PUT {path} got {response}")
        self.thread = threading.Thread(target=self.send_segments, daemon=True)
        self.thread.start()

    def send_segment(self, track, segment, start_time):
        def generate_fragments():
            for index, fragment in enumerate(self.builder.build_fragments(track, segment)):
                time.sleep(max(0, start_time + (index + 0.9) / 3 - get_time()))
                yield fragment

        path = f"/v1/cmaf/{self.run_path}/{track}/{segment}.m4s"
        response = self.deployment.send_cleartext(
            self.gateway, path, method="PUT", body=generate_fragments(), token=self.token, timeout_s=20
        )
        self.statuses[track, segment] = response.status
        if response.status >= 400:
            self.errors.add(f"{response.status} {response.body[:200]}")

    def send_segments(self):
        start_time, threads = get_time(), []
        for segment in itertools.takewhile(lambda _: not self.is_stopping, itertools.count()):
            for track in TRACKS:
                arguments = (track, segment, start_time + 2 * segment)
                threads.append(threading.Thread(target=self.send_segment, args=arguments, daemon=True))
                threads[-1].start()
            time.sleep(max(0, start_time + 2 * segment + 2 - get_time()))
        for thread in threads:
            thread.join()

    def stop(self):
        self.is_stopping = True
        self.thread.join()

    def format_statuses(self, track="video"):
        items = sorted((segment, status) for (name, segment), status in self.statuses.items() if name == track)
        groups = [(status, list(group)) for status, group in itertools.groupby(items, lambda item: item[1])]
        return " ".join(f"{group[0][0]}-{group[-1][0]}:{status}" for status, group in groups)


def fetch_from_edge(deployment, path, timeout_s=4, edge="edge-1"):
    deadline = get_time() + timeout_s
    while (response := deployment.send_cleartext(edge, path)).status in (0, 503) and get_time() < deadline:
        time.sleep(0.2)
    return response


def get_stream(deployment, stream):
    for name in ORIGINS * 2:
        response = deployment.send_cleartext(name, f"/v1/streams/{stream}", token=deployment.read_token("admin"))
        if response.status in (200, 404):
            return json.loads(response.body)
    return {}


def read_segments(deployment, stream, track):
    """Returns (marker, init, body) for each segment of the rewind playlist. `marker` has "|", "gap" or a status."""
    path = f"/live/{stream}/{get_stream(deployment, stream).get('epoch')}/{track}/dvr.m3u8"
    response = fetch_from_edge(deployment, path)
    if response.status != 200:
        return [(f"playlist:{response.status}:{response.body[:100]}", b"", b"")]
    playlist, segments, inits = parse_media_playlist(path, response.body.decode()), [], {}
    discontinuity_count = int(playlist.tags.get("DISCONTINUITY-SEQUENCE", 0))
    for segment in playlist.segments:
        marker = "|" * (segment.discontinuity_count - discontinuity_count) + "gap" * segment.gap
        discontinuity_count = segment.discontinuity_count
        if segment.init_path not in inits:
            inits[segment.init_path] = fetch_from_edge(deployment, segment.init_path).body
        paths = [segment.path] * (not segment.gap) if segment.path else [part.path for part in segment.parts]
        replies = [fetch_from_edge(deployment, path) for path in paths]
        marker += "".join(f"<{reply.status}>" for reply in replies if reply.status != 200)
        segments.append((marker, inits[segment.init_path], b"".join(reply.body for reply in replies)))
    return segments


def check_encoders(deployment, encoders):
    """Checks that each confirmed fragment of one stream is published once, in order, with its own section."""
    violations, stream = [], encoders[0].stream
    for encoder in encoders:
        log_event(f"{stream} run {encoder.run}: {encoder.format_statuses()} {sorted(encoder.errors)[:2]}")
    for track in TRACKS:
        tags, words = [], []
        for marker, init, body in read_segments(deployment, stream, track):
            found = [(run.decode(), int(number), int(index)) for run, _, number, index in TAG_PATTERN.findall(body)]
            tags += found
            keys = [f"{run}{number}" for run, number, _ in found]
            words.append(
                marker + "+".join(key + f"({keys.count(key)})" * (keys.count(key) != 6) for key in dict.fromkeys(keys))
            )
            if any(found and found[0][0] == encoder.run and init != encoder.inits[track] for encoder in encoders):
                violations.append(f"{stream}/{track}: {keys[0]} has another run's section")
        log_event(f"{stream}/{track}: {' '.join(words)}")
        for encoder in encoders:
            own = [tag for tag in tags if tag[0] == encoder.run]
            confirmed = sorted(key[1] for key, status in encoder.statuses.items() if key[0] == track and status == 200)
            lost = [
                number for number in confirmed if any((encoder.run, number, index) not in own for index in range(6))
            ]
            violations += [f"{stream}/{track}: confirmed segments {lost} of run {encoder.run} are missing"] * bool(lost)
            violations += [f"{stream}/{track}: run {encoder.run} is repeated or reordered"] * (own != sorted(set(own)))
    return violations


def start_ffmpeg(deployment, stream, gateway="gateway-1"):
    """Starts the command that release 0.1.0 documents, with one small rendition."""
    arguments = (
        f"-re -f lavfi -i testsrc2=s=160x90:r=30[out0];sine=r=48000[out1] -map 0:v {H264_OPTIONS} -g 60 -b:v 100k "
        f"-map 0:a -c:a aac {DASH_OUTPUT} {STREAMING_OPTIONS}"
    )
    start_dash_output(deployment, arguments, stream, gateway)


class RecordingViewer:
    """Fetches each newly listed URI of `streams` once, and keeps its body."""

    def __init__(self, deployment, streams):
        self.deployment, self.streams, self.bodies, self.is_stopping = deployment, streams, {}, False
        self.failures, self.entries, self.changes = [], {}, set()
        self.thread = threading.Thread(target=self.poll_streams, daemon=True)
        self.thread.start()

    def fetch_body(self, path):
        response = self.deployment.send_cleartext("edge-1", path)
        if response.status != 200:
            self.failures.append((round(get_time()), response.status, path))
        return response.body if response.status == 200 else b""

    def poll_streams(self):
        while not self.is_stopping:
            for stream in list(self.streams):
                master = self.fetch_body(f"/live/{stream}/dvr.m3u8").decode()
                for prefix in set(re.findall(r"(\w+/[\w-]+/)dvr\.m3u8", master)):
                    directory = f"/live/{stream}/{prefix}"
                    text = self.fetch_body(directory + "dvr.m3u8").decode()
                    self.record_entries(directory, text)
                    text = re.sub(r"#EXT-X-PRELOAD.*|#EXT-X-GAP\n(#.*\n)*.*|.*GAP=YES.*", "", text)
                    for uri in re.findall(r"[psi]\w+\.m[4p][s4]", text):
                        if directory + uri not in self.bodies and (body := self.fetch_body(directory + uri)):
                            self.bodies[directory + uri] = body
            time.sleep(0.5)

    def record_entries(self, directory, text):
        for segment in parse_media_playlist("", text).segments:
            fields = {
                "duration_s": segment.duration_s,
                "init": segment.init_path,
                "discontinuity": segment.discontinuity_count,
                "date": segment.date and round(segment.date, 3),
            }
            for name, value in fields.items() if segment.path else ():
                if (previous := self.entries.setdefault((directory + segment.path, name), value)) != value:
                    self.changes.add(f"{directory}{segment.path}: {name} changed from {previous} to {value}")

    def check_bodies(self, allowed_statuses=()):
        self.is_stopping = True
        self.thread.join()
        seconds = {
            status: sorted({second for second, other, _ in self.failures if other == status})
            for _, status, _ in self.failures
        }
        log_event(f"the viewer has {len(self.bodies)} URIs; seconds with failures: {seconds}")
        wrong = []
        for path, body in self.bodies.items():
            response = fetch_from_edge(self.deployment, path, 4 * (len(wrong) < 3))
            if response.body != body:
                wrong.append((response.status, path))
        log_event(f"{len(wrong)} URIs differ: {wrong[:6]}")
        wrong = [item for item in wrong if item[0] not in allowed_statuses]
        return [f"{len(wrong)} URIs differ: {wrong[:6]}"] * bool(wrong) + sorted(self.changes)[:8]


def stop_nodes(deployment, names, signal_number=signal.SIGTERM):
    processes = [deployment.processes[name] for name in names]
    for process in processes:
        process.send_signal(signal_number)
    for process in processes:
        process.wait(70)
    log_event(f"stopped {names}")


def start_nodes(deployment, names):
    for name in names:
        deployment.start_node(name)
    log_event(f"started {names}")


def restart_nodes(deployment, names):
    stop_nodes(deployment, names)
    start_nodes(deployment, names)


def list_position_files(deployment, name):
    """Returns the position files that the running origin has open."""
    links = map(os.path.realpath, Path(f"/proc/{deployment.processes[name].pid}/fd").iterdir())
    return [link for link in links if link.startswith("/dev/shm/livetier-")]


def find_position_file(deployment, name):
    return list_position_files(deployment, name)[0]


def measure_part_files(deployment: Deployment, origin: str) -> int:
    """Returns the allocated bytes of the part files of `origin`."""
    total_bytes = 0
    for path in (deployment.get_data_directory(origin) / "parts").glob("*.parts"):
        with contextlib.suppress(FileNotFoundError):
            total_bytes += path.stat().st_blocks * 512
    return total_bytes


def rotate_authority(deployment: Deployment) -> None:
    """Takes the three steps of docs/security.md, without the rolling restart."""
    deployment.run_command("init", "hosts.txt", "--output-dir", "next")
    shutil.copy(deployment.directory / "cluster/ca.pem", deployment.directory / "old-ca.pem")
    for step in ROTATION_STEPS:
        subprocess.run(step, shell=True, cwd=deployment.directory, check=True)
        deployment.apply_changes()


def log_command(deployment, *arguments):
    result = deployment.run_command(*arguments, *CONFIG_ARGUMENTS, is_checked=False)
    is_quiet = arguments[0] == "status" and result.returncode == 0
    log_event(
        f"{' '.join(arguments)}: exit {result.returncode} {'' if is_quiet else (result.stdout + result.stderr).strip()}"
    )
    return result


def find_leader(deployment) -> str:
    leaders = [name for name in ORIGINS if deployment.get_metrics(name).get("origin_is_leader")]
    require_condition(leaders, "no origin is the leader")
    return leaders[0]


class ThreadedPublisher:
    """Publishes one track of random parts in real time, and repeats a part on the next origin until it commits."""

    def __init__(self, deployment: Deployment, stream="final") -> None:
        self.deployment, self.stream, self.token = deployment, stream, deployment.read_token("ingest")
        self.parts: dict[str, bytes] = {}  # Location -> body
        self.acknowledgement_times: list[float] = []
        self.rejections: list[Response] = []
        self.origin_order = list(ORIGINS)
        self.is_stopping = False
        track = {"name": "v0", "kind": "video", "bandwidth": 400000, "codecs": "avc1.64001e"}
        definition = {"target_duration_s": 2, "part_target_s": 0.334, "tracks": [track]}
        for suffix, body in (("", json.dumps(definition)), ("/tracks/v0/init", random.randbytes(700))):
            response = self.send_ingest(suffix, body)
            require_condition(response.status in (200, 201), f"PUT {stream}{suffix} got {response}")
        self.thread = threading.Thread(target=self.publish_parts, daemon=True)
        self.thread.start()

    def send_ingest(self, suffix: str, body) -> Response:
        response, deadline = Response(0, {}, b""), get_time() + 300
        while not self.is_stopping and get_time() < deadline:
            path = f"/v1/streams/{self.stream}{suffix}"
            response = self.deployment.send_cleartext(
                self.origin_order[0], path, method="PUT", body=body, token=self.token, timeout_s=1
            )
            if response.status not in (0, 503):
                break
            self.origin_order.append(self.origin_order.pop(0))
            time.sleep(0.02)
        return response

    def publish_parts(self) -> None:
        for position in range(3000):
            (msn, part), body = divmod(position, 6), random.randbytes(4000)
            query = f"duration_us=333333&independent={int(part == 0)}&last={int(part == 5)}"
            response = self.send_ingest(f"/tracks/v0/parts/{msn}/{part}?{query}", body)
            if response.status not in (200, 201):
                self.rejections += [response] * (not self.is_stopping)
                return
            self.parts[response.headers["location"]] = body
            self.acknowledgement_times.append(get_time())
            time.sleep(1 / 3)

    def stop(self) -> None:
        self.is_stopping = True
        self.thread.join()


def read_playlist(deployment: Deployment, track: str) -> tuple[str, str]:
    """Returns the track's directory and its rewind playlist."""
    directory = f"/live/final/{get_stream(deployment, 'final')['epoch']}/{track}/"
    response = fetch_from_edge(deployment, directory + "dvr.m3u8")
    require_condition(response.status == 200, f"dvr.m3u8 of {track} got {response.status}")
    return directory, response.body.decode()


def finish_upgrade(deployment: Deployment) -> None:
    start_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["shield-1"])
    restart_nodes(deployment, ["edge-1"])
    deployment.require_ready()


def start_small_encoder(deployment: Deployment, key_frame_interval: int, fragment_options: str) -> None:
    arguments = (
        f"-re -f lavfi -i testsrc2=s=64x36:r=30[out0];sine=r=48000[out1] -map 0:v {H264_OPTIONS} "
        f"-g {key_frame_interval} -map 0:a -c:a aac -f dash {STREAMING_OPTIONS} -seg_duration 2 {fragment_options} "
        "-use_timeline 0 -format_options movflags=+cmaf -method PUT -ignore_io_errors 1"
    )
    start_dash_output(deployment, arguments, "final")
