"""Tracks whose sections differ only in a number before `.m4s` get one name, and all but one are refused or mixed.

Trigger: ffmpeg's DASH muxer with two renditions and audio, and `-init_seg_name rep_$RepresentationID$.m4s`.
With `form=long`, three long requests to `video_360.m4s`, `video_180.m4s` and `audio.m4s` instead.
Expected: three tracks with all their frames, as in release 0.3.0.
--control: the extension is `mp4`.
"""

from support.environment import IS_CONTROL, get_option, log_event
from support.ffmpeg import DASH_MUXER, FIXED_GOP, MP4_MUXER, start_dash_output, wait_for_exit
from support.gateway import GatewayCluster, list_gateway_errors
from support.published import count_published_samples, list_track_names
from support.runner import run_case

EXTENSION = "mp4" if IS_CONTROL else "m4s"
INPUT = "-re -f lavfi -i testsrc2=s=128x72:r=30:d=8[out0];sine=r=48000:d=8[out1]"


async def run_scenario(cluster: GatewayCluster) -> None:
    if get_option("form", "dash") == "dash":
        arguments = (
            f"{INPUT} -map 0:v -map 0:v -map 0:a {FIXED_GOP} -s:v:1 64x36 -c:a aac {DASH_MUXER} "
            f"-init_seg_name rep_$RepresentationID$.{EXTENSION} -media_seg_name rep_$RepresentationID$_$Number$.{EXTENSION}"
        )
        encoder = start_dash_output(cluster, arguments, "final/run=a")
    else:
        command = f"ffmpeg -v error -nostdin {INPUT}".split()
        outputs = {"video_360": f"0:v {FIXED_GOP}", "video_180": f"0:v {FIXED_GOP} -s 64x36", "audio": "0:a -c:a aac"}
        for name, options in outputs.items():
            command += f"-map {options} {MP4_MUXER}+frag_keyframe".split()
            command += ["-headers", f"Authorization: Bearer {cluster.tokens['ingest']}"]
            command.append(f"{cluster.get_http_url('gateway-1')}/v1/cmaf/final/run=a/{name}.{EXTENSION}")
        encoder = cluster.start_process("ffmpeg", command)
    await wait_for_exit(encoder)
    await cluster.wait_until_drained()
    counts = {name: await count_published_samples(cluster, name) for name in await list_track_names(cluster)}
    log_event(f"errors: {list_gateway_errors(cluster)[:3]}")
    if sum(count >= 240 for count in counts.values()) != 3:
        cluster.add_violation("lost", f"the published samples are {counts}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
