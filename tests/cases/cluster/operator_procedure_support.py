"""Encoders, a recording viewer and read-back checks for a `Deployment` with a gateway."""

import struct
import sys
from pathlib import Path

from gateway_support import TAG_PATTERN, ScriptedEncoder, build_init
from operator_support import *
from run_names import create_run_path

TRACKS = ("video", "audio")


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


def read_track(deployment, stream, track):
    """Returns (marker, init, body) for each segment of the rewind playlist. `marker` has "|", "gap" or a status."""
    directory = f"/live/{stream}/{get_stream(deployment, stream).get('epoch')}/{track}/"
    response = fetch_from_edge(deployment, directory + "dvr.m3u8")
    if response.status != 200:
        return [(f"playlist:{response.status}:{response.body[:100]}", b"", b"")]
    segments, marker, init, parts = [], "", b"", []
    for line in response.body.decode().splitlines():
        if line == "#EXT-X-DISCONTINUITY":
            marker += "|"
        elif line == "#EXT-X-GAP":
            marker += "gap"
        elif line.startswith("#EXT-X-MAP"):
            init = fetch_from_edge(deployment, directory + line.split('"')[1]).body
        elif line.startswith("#EXT-X-PART:"):
            parts.append(line.split('"')[1])
        elif line and line[0] != "#":
            reply = Response(200, {}, b"") if "gap" in marker else fetch_from_edge(deployment, directory + line)
            segments.append((marker + f"<{reply.status}>" * (reply.status != 200), init, reply.body))
            marker, parts = "", []
    if parts:
        segments.append((marker, init, b"".join(fetch_from_edge(deployment, directory + uri).body for uri in parts)))
    return segments


def check_encoders(deployment, encoders):
    """Checks that each confirmed fragment of one stream is published once, in order, with its own section."""
    violations, stream = [], encoders[0].stream
    for encoder in encoders:
        log_event(f"{stream} run {encoder.run}: {encoder.format_statuses()} {sorted(encoder.errors)[:2]}")
    for track in TRACKS:
        tags, words = [], []
        for marker, init, body in read_track(deployment, stream, track):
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
    """The command of docs/encoders.md at 0.1.0, with one small rendition."""
    url = f"http://127.0.0.1:{deployment.nodes[gateway].base_port + 1}/v1/cmaf/{stream}/manifest.mpd"
    command = [
        "ffmpeg",
        "-v",
        "error",
        "-nostdin",
        "-re",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=160x90:r=30[out0];sine=r=48000[out1]",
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
        "100k",
        "-map",
        "0:a",
        "-c:a",
        "aac",
        "-f",
        "dash",
        "-streaming",
        "1",
        "-ldash",
        "1",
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
        "-http_opts",
    ]
    headers = f"headers='Authorization: Bearer {deployment.read_token('ingest')}'"
    deployment.start_process(f"ffmpeg-{stream}", [*command, headers, url])


def summarize_ffmpeg(deployment, stream):
    """Logs each segment as START_S/FRAGMENT_COUNT."""
    for track, timescale in (("stream0", 15360), ("stream1", 48000)):
        words = []
        for marker, _, body in read_track(deployment, stream, track):
            times = [struct.unpack(">q", found)[0] for found in re.findall(rb"tfdt\x01\0\0\0(.{8})", body, re.DOTALL)]
            words.append(marker + (f"{times[0] / timescale:.1f}/{len(times)}" if times else ""))
        log_event(f"{stream}/{track}: {' '.join(words)}")


class Viewer:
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
        fields, count = {}, 0
        for line in text.splitlines():
            tag, _, value = line.partition(":")
            count = int(value) if tag == "#EXT-X-DISCONTINUITY-SEQUENCE" else count + (tag == "#EXT-X-DISCONTINUITY")
            if tag in ("#EXTINF", "#EXT-X-MAP", "#EXT-X-PROGRAM-DATE-TIME"):
                fields[tag] = value
            elif line and line[0] != "#":
                for name, field in {**fields, "discontinuity": count}.items():
                    if (previous := self.entries.setdefault((directory + line, name), field)) != field:
                        self.changes.add(f"{directory}{line}: {name} changed from {previous} to {field}")
                fields.pop("#EXT-X-PROGRAM-DATE-TIME", None)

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


def use_previous_release(deployment):
    require_condition("LIVETIER_PREVIOUS" in os.environ, "LIVETIER_PREVIOUS is not set")
    deployment.binaries = dict.fromkeys(
        [*deployment.nodes, "operator"], os.path.abspath(os.environ["LIVETIER_PREVIOUS"])
    )


def stop_nodes(deployment, names, signal_number=signal.SIGTERM):
    processes = [deployment.get_process(deployment.nodes[name]) for name in names]
    for process in processes:
        process.send_signal(signal_number)
    for process in processes:
        process.wait(70)
    log_event(f"stopped {names}")


def start_nodes(deployment, names):
    for name in names:
        deployment.start_node(deployment.nodes[name])
    log_event(f"started {names}")


def restart_nodes(deployment, names):
    stop_nodes(deployment, names)
    start_nodes(deployment, names)


def get_data_directory(deployment, name):
    return deployment.get_machine_directory(deployment.nodes[name]) / "data" / name


def find_position_file(deployment, name):
    """Returns the position file that the running origin has open."""
    links = map(os.path.realpath, Path(f"/proc/{deployment.get_process(deployment.nodes[name]).pid}/fd").iterdir())
    return next(link for link in links if link.startswith("/dev/shm/livetier-"))


def log_command(deployment, *arguments):
    result = deployment.run_command(*arguments, *CONFIG_ARGUMENTS, is_checked=False)
    is_quiet = arguments[0] == "status" and result.returncode == 0
    log_event(
        f"{' '.join(arguments)}: exit {result.returncode} {'' if is_quiet else (result.stdout + result.stderr).strip()}"
    )
    return result
