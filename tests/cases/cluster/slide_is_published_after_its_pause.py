"""A key frame that precedes a pause of the video is published at the end of the pause, so each slide is shown one slide late.

Trigger: the MP4 output of ffmpeg sends 4 s of video, and then one key frame every 4 s, as a screen capture of slides does.
Expected: each published frame keeps its presentation time.
--control: no frame is left out.
"""

import asyncio
import subprocess

from support.environment import IS_CONTROL, log_event
from support.ffmpeg import FIXED_GOP, MP4_MUXER, wait_for_exit
from support.gateway import GatewayCluster
from support.published import describe_segments, read_track
from support.runner import run_case

DURATION_S = 24


def read_frame_times_s(media: bytes) -> dict[str, float]:
    """Returns the presentation time of each sample by its checksum."""
    command = [
        "ffprobe",
        "-v",
        "quiet",
        "-show_data_hash",
        "md5",
        "-show_entries",
        "packet=pts_time,data_hash",
        "-of",
        "csv=p=0",
        "-",
    ]
    lines = subprocess.run(command, input=media, capture_output=True, check=False).stdout.decode().split()
    return {line.split(",")[1]: float(line.split(",")[0]) for line in lines}


async def run_scenario(cluster: GatewayCluster) -> None:
    source = f"testsrc2=s=96x64:r=30:d={DURATION_S}[out0];sine=r=48000:d={DURATION_S}[out1]"
    selection = "null" if IS_CONTROL else r"select=not(between(n\,120\,599))+not(mod(n\,120))"
    video = f"-map 0:v -vf {selection} -fps_mode vfr {FIXED_GOP} -force_key_frames expr:not(mod(t,2))"
    command = f"ffmpeg -v error -nostdin -re -f lavfi -i {source} {video} {MP4_MUXER}+frag_keyframe sent.mp4".split()
    for track, options in ("video", video), ("audio", "-map 0:a -c:a aac"):
        muxer = MP4_MUXER + "+frag_keyframe" * (track == "video")
        command += f"{options} {muxer} -headers".split()
        command.append(f"Authorization: Bearer {cluster.tokens['ingest']}\r\n")
        command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{track}.mp4")
    await wait_for_exit(cluster.start_process("ffmpeg", command))
    await asyncio.sleep(3)
    sent_times_s, segments = (
        read_frame_times_s((cluster.directory / "sent.mp4").read_bytes()),
        await read_track(cluster, "video"),
    )
    log_event(describe_segments(segments))
    for segment in segments:
        for checksum, time_s in read_frame_times_s(segment.init + segment.body).items():
            if abs(time_s - sent_times_s[checksum]) > 0.1:
                cluster.add_violation(
                    "wrong time", f"the frame of {sent_times_s[checksum]} s is published at {time_s} s"
                )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
