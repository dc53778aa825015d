"""After the documented upgrade, a gap is longer than the time that it covers, and the video's dates go back.

Promise: P2b; CHANGELOG.md: "Gaps last as long as their segments"; docs/encoders.md: "Video sets the boundaries".
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: ffmpeg sends video segments of 10 s and audio segments of 2 s. Step 3 of the upgrade restarts the gateway
in the middle of a video segment. `--control` takes the same steps, but starts with the new release.
Expected: within a period, each video segment starts when the previous one ends, at the date of that audio segment.
"""

from datetime import datetime

from operator_procedure_support import *


def start_dash_encoder(deployment: Deployment, key_frame_interval: int, fragment_options: str) -> None:
    url = f"http://127.0.0.1:{deployment.nodes['gateway-1'].base_port + 1}/v1/cmaf/final/manifest.mpd"
    options = (
        "-v error -nostdin -re -f lavfi -i testsrc2=s=64x36:r=30[out0];sine=r=48000[out1] -map 0:v -c:v libx264 "
        f"-threads 1 -preset ultrafast -tune zerolatency -g {key_frame_interval} -sc_threshold 0 -map 0:a -c:a aac "
        f"-f dash -streaming 1 -ldash 1 -seg_duration 2 {fragment_options} -use_timeline 0 "
        "-format_options movflags=+cmaf -method PUT -ignore_io_errors 1 -http_opts"
    )
    headers = f"headers='Authorization: Bearer {deployment.read_token('ingest')}'"
    deployment.start_process("ffmpeg", ["ffmpeg", *options.split(), headers, url])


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


def list_segments(playlist: str) -> list[tuple[str, float, float, bool]]:
    """Returns (URI, date, duration, whether a discontinuity precedes it) of each segment."""
    segments, date_s, duration_s, is_discontinuous = [], 0.0, 0.0, False
    for line in playlist.splitlines():
        tag, _, value = line.partition(":")
        is_discontinuous |= tag == "#EXT-X-DISCONTINUITY"
        if tag == "#EXT-X-PROGRAM-DATE-TIME":
            date_s = datetime.fromisoformat(value).timestamp()
        elif tag == "#EXTINF":
            duration_s = float(value.rstrip(","))
        elif line and line[0] != "#":
            segments.append((line, date_s, duration_s, is_discontinuous))
            date_s, is_discontinuous = date_s + duration_s, False
    return segments


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    start_dash_encoder(deployment, 300, "-frag_type duration -frag_duration 0.333")
    require_condition(wait_until(lambda: deployment.get_live_position("final"), 30), "no stream")
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    require_condition(wait_until(lambda: deployment.get_live_position("final") >= (1, 9), 30), "no progress")
    stop_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["gateway-1"])
    time.sleep(12)
    finish_upgrade(deployment)
    time.sleep(16)
    video, audio = (list_segments(read_playlist(deployment, track)[1]) for track in ("stream0", "stream1"))
    for segments in (video, audio):
        log_event(" ".join(f"{'|' * item[3]}{item[0]}@{item[1] - video[0][1]:.1f}+{item[2]:.1f}" for item in segments))
    violations = [
        f"video {later[0]} starts {earlier[1] + earlier[2] - later[1]:.1f} s before the end of {earlier[0]}"
        for earlier, later in itertools.pairwise(video)
        if earlier[1] + earlier[2] - later[1] > 0.5
    ]
    return violations + [
        f"{first[0]} starts {second[1] - first[1]:+.1f} s later in the audio than in the video"
        for first, second in zip(video, audio)
        if abs(second[1] - first[1]) > 0.5
    ]


run_case(find_violations, has_gateway=True)
