"""After the documented upgrade, segments of 2 s are listed with 0.2 s, each after a discontinuity.

Promise: P2b; CHANGELOG.md: "Gateways spool meanwhile"; docs/gateway.md: parts that wait "are published afterwards".
LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: ffmpeg sends one fragment per frame to a stream that 0.1.0 created, and 10 s pass between steps 3 and 4 of
the upgrade. `--control` takes the same steps, but starts with the new release.
Expected: each video segment's EXTINF is the duration of its frames, and only the gateway's restart is a discontinuity.
"""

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


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    start_dash_encoder(deployment, 60, "-frag_type every_frame")
    require_condition(wait_until(lambda: (deployment.get_live_position("final") or (0,))[0] >= 2, 30), "no stream")
    deployment.binaries = {}
    deployment.apply_changes()
    stop_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["gateway-1"])
    time.sleep(10)
    finish_upgrade(deployment)
    time.sleep(12)
    directory, playlist = read_playlist(deployment, "stream0")
    violations = []
    for listed_s, uri in re.findall(r"(?<!#EXT-X-GAP\n)#EXTINF:([\d.]+),\n(\S+)", playlist):
        body = fetch_from_edge(deployment, directory + uri).body
        sample_counts = re.findall(rb"trun[\0\x01]\0..(\0\0..)", body, re.DOTALL)
        media_s = sum(int.from_bytes(count, "big") for count in sample_counts) / 30
        if abs(media_s - float(listed_s)) > 0.1:
            violations.append(f"{uri} has {media_s:.3f} s of video, and EXTINF:{listed_s}")
    discontinuity_count = playlist.count("#EXT-X-DISCONTINUITY\n")
    return violations + [f"{discontinuity_count} discontinuities for one restart"] * (discontinuity_count > 1)


run_case(find_violations, has_gateway=True)
