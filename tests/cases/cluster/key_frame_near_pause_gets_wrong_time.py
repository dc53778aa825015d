"""With B-frames, a key frame that follows a pause of the video is published the length of the pause too late.

Trigger: the DASH output of ffmpeg gets no video for 4 s, while the audio continues. The video has B-frames, so the long
decode duration belongs to a frame after the pause, whose presentation time is already right.
Expected: no segment's key frame is presented after the frames that depend on it.
--control: no pause.
"""

import asyncio
import subprocess

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import FIXED_GOP, TRACK_FILE_NAMES, UNSHIFTED_DASH_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.published import describe_segments, read_track
from support.runner import run_case

FRAME_RATE, DURATION_S, MISSING_FRAME_COUNT = 30, 18, 0 if IS_CONTROL else 120
# The first missing frame, and the encoder's options.
VARIANTS = {
    "bf1": (180, "-bf 1"),
    "bf2": (179, "-bf 2"),
    "forced": (170, "-bf 2 -force_key_frames expr:gte(t,n_forced*2)"),
}


async def check_variant(cluster: GatewayCluster, stream: str, first_missing: int, video_options: str) -> None:
    source = f"testsrc2=s=96x64:r={FRAME_RATE}:d={DURATION_S}[out0];sine=r=48000:d={DURATION_S}[out1]"
    selection = rf"select=lt(n\,{first_missing})+gte(n\,{first_missing + MISSING_FRAME_COUNT})"
    video = f"-map 0:v -vf {selection} -fps_mode vfr {FIXED_GOP} {video_options}"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source}".split()
    for track, options in ("video", video), ("audio", "-map 0:a -c:a aac"):
        command += f"{options} {UNSHIFTED_DASH_MUXER} {TRACK_FILE_NAMES} -http_opts".split()
        command.append(f"headers='Authorization: Bearer {cluster.tokens['ingest']}'")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/{stream}/run=a/{track}/manifest.mpd")
    await wait_for_exit(cluster.start_process("ffmpeg", command))
    await asyncio.sleep(3)
    segments = await read_track(cluster, "video", stream)
    log_event(f"{stream}: {describe_segments(segments)}")
    for segment in segments:
        if not segment.is_gap:
            command = [
                "ffprobe",
                "-v",
                "quiet",
                "-show_entries",
                "packet=pts_time,dts_time,flags",
                "-of",
                "csv=p=0",
                "-",
            ]
            output = subprocess.run(command, input=segment.init + segment.body, capture_output=True, check=False)
            times_s = [float(packet.split(",")[0]) for packet in output.stdout.decode().split()]
            if times_s[0] > times_s[-1] + 1:
                cluster.add_violation("wrong time", f"{stream=} msn={segment.msn} begins with the times {times_s[:3]}")


async def run_scenario(cluster: GatewayCluster) -> None:
    await asyncio.gather(*(check_variant(cluster, name, *variant) for name, variant in VARIANTS.items()))


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
