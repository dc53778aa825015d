"""A restarted encoder that sends a burst is taken for its predecessor when it reaches that one's last timestamp.

Trigger, without a fault. The first ffmpeg publishes at 96x64 and exits. The second one sends 128x72:
  immediate  after a run of 12 s, it starts at once and copies a 30 s file at 20 times real time, in whole segments
  later      after a run of 12 s, it starts 10 s later and copies that file at 5 times real time
  live       after a run of 2 s, it reads live MPEG-TS in real time. ffmpeg probes 5 s of it, and sends those at once.
Expected: all frames of the first run, then the 900 frames of the second one, in order and without a decoding error.
With `--allow-ambiguous-run`, one segment of the second run may get 409 instead.
`--control` lets the second encoder read the file in real time.
"""

import asyncio
import os
import subprocess

from support.environment import ALLOWS_AMBIGUOUS_RUN, HOST, IS_CONTROL, create_run_path, log_event
from support.ffmpeg import H264_OPTIONS, start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import probe_frames, read_track
from support.runner import run_case

OPTIONS = "-format_options movflags=+cmaf+frag_discont -avoid_negative_ts make_non_negative"
WHOLE_SEGMENTS = "-streaming 0 -ldash 0 -frag_type none"
FFMPEG = ["ffmpeg", "-v", "fatal", "-nostdin", "-y"]


def start_second_encoder(cluster: GatewayCluster, stream: str, options: str, speed: float | None) -> subprocess.Popen:
    """Copies the clip at `speed` times real time, or from live MPEG-TS if `speed` is None."""
    clip = str(cluster.directory / "clip.mp4")
    source = ["-readrate", "1" if IS_CONTROL else str(speed), "-i", clip]
    if speed is None and not IS_CONTROL:
        fifo = str(cluster.directory / "live.ts")
        os.mkfifo(fifo)
        cluster.helper_processes.append(subprocess.Popen([*FFMPEG, "-re", "-i", clip, "-c", "copy", fifo]))
        source = ["-f", "mpegts", "-i", fifo, "-tag:v", "avc1", "-tag:a", "mp4a", "-bsf:a", "aac_adtstoasc"]
    output_options = (
        "-map 0:v -map 0:a -c copy -f dash -streaming 1 -ldash 1 -seg_duration 2 -frag_type duration "
        f"-frag_duration 0.333 -use_timeline 0 -method PUT -ignore_io_errors 1 {options}"
    )
    url = f"http://{HOST}:{cluster.get_gateway_port()}/v1/cmaf/{create_run_path(stream)}/manifest.mpd"
    header = f"headers='Authorization: Bearer {cluster.tokens['ingest']}'"
    process = subprocess.Popen([*FFMPEG, *source, *output_options.split(), "-http_opts", header, url])
    cluster.helper_processes.append(process)
    return process


async def check_stream(
    cluster: GatewayCluster, stream: str, options: str, first_duration_s: int, delay_s: float, speed: float | None
) -> None:
    await wait_for_exit(start_dash_encoder(cluster, first_duration_s, options, stream))
    await asyncio.sleep(delay_s)
    await wait_for_exit(start_second_encoder(cluster, stream, options, speed))
    await asyncio.sleep(12)
    await cluster.wait_until_drained()
    words, widths, error_count = [], [], 0
    for segment in await read_track(cluster, "stream0", stream):
        if segment.is_gap:
            words.append("gap")
            continue
        frames, errors = await asyncio.to_thread(probe_frames, segment)
        widths += [width for _, width in frames]
        error_count += bool(errors)
        words.append("undecodable" if errors or not frames else str(frames[0][1]))
    log_event(f"{stream} (decoded width of each segment): {' '.join(words)}")
    # Without run names, the segment that reaches the first run's end can be refused.
    is_ambiguous = ALLOWS_AMBIGUOUS_RUN and await cluster.has_ambiguous_refusal(stream)
    if error_count or widths not in [
        [96] * 30 * first_duration_s + [128] * count for count in {900, 900 - 60 * is_ambiguous}
    ]:
        cluster.add_violation(
            "wrong or lost media",
            f"{stream}: {widths.count(128)} of 900 frames of the second run decode; {error_count} segments have errors",
        )


async def run_scenario(cluster: GatewayCluster) -> None:
    source = "testsrc2=s=128x72:r=30:d=30[out0];sine=f=880:r=48000:d=30[out1]"
    encoding = f"{H264_OPTIONS} -g 60 -c:a aac".split()
    subprocess.run([*FFMPEG, "-f", "lavfi", "-i", source, *encoding, cluster.directory / "clip.mp4"], check=True)
    await asyncio.gather(
        check_stream(cluster, "immediate", f"{OPTIONS} {WHOLE_SEGMENTS}", 12, 0, 20),
        check_stream(cluster, "later", OPTIONS, 12, 10, 5),
        check_stream(cluster, "live", OPTIONS, 2, 0, None),
    )
    log_event(f"counters: {await cluster.get_gateway_counters()}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
